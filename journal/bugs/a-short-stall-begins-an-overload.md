# A short stall begins an overload in a deep closed loop

This is open.

**How it showed.** In simulation, 120 callers each keep one call open to a core, so each waits for 12 ms of its 20. After one stall of 7 ms, 39,153 calls failed in the first 100 ms, and 1,137,352 in the next second. The test allows 120, and then none.
The counts are so high because a caller that is refused calls again at once. Seven seconds later nothing fails.

**Who found it.** A model that [put back a test](../restored-tests.md) which `1c07818a` had removed.

**Cause.** By reading, and not traced: once a call is lost, `is_starving` lets new calls pass those that wait, so more are lost, and an overload begins. Callers that retry at once keep it up until its retest.
That is also the guess for [the holes on real CPUs](a-deep-closed-loop-has-holes.md), which this may show without any noise.

**What was tried.** Until `1c07818a`, the line kept its order unless losses had lasted for a whole timeout. That commit gave it up, since both ways of keeping the order cost a mild open overload. Nothing has been tried since.

**Test.** `a_stall_that_costs_such_callers_a_few_calls_begins_no_overload`, which is expected to fail.
