# A short stall began an overload in a deep closed loop

**How it showed.** In simulation, 120 callers each keep one call open to a core, so each waits for 12 ms of its 20. After one stall of 7 ms, 39,153 calls failed in the first 100 ms, and 1,137,352 in the next second.
The counts are so high because a caller that is refused calls again at once.

**Who found it.** A model that [put back a test](../restored-tests.md) which `1c07818a` had removed.

**Cause.** Once one call was lost, new calls passed those that waited, so the whole line was lost and an overload began. A stall of 12 ms also loses enough by itself to begin one, although it leaves a line that can be served.

**Fix.** A stall's losses end within a timeout. So the line keeps its order until losses have gone on for longer than that. Lost work begins an overload only then, or if the wait is over three quarters of the timeout, as it is in any flood.
The stall of 7 ms now fails 12 calls, and those of up to 15 ms fail at most the 120 that were open.

**What failed.** At first a row of losses ended after one timeout without any. But a load of 105% loses calls for 10 ms in every 56, so it never counted as an overload, and 95% of its answers were late. A row now ends after 250 ms.

**What was left.** A stall beyond the timeout, or two shorter ones within 250 ms, still began an overload. That has [its own page](a-long-stall-begins-an-overload.md).

**Test.** `a_stall_that_costs_such_callers_a_few_calls_begins_no_overload`, `stalls_that_come_again_and_again_begin_no_overload`, and for what failed `a_mild_overload_is_not_taken_for_a_row_of_stalls`.

**Cost.** More answers take over 2 ms in an overload's first second, of about 9,500: 2,396 against 1,799 at 105%, 380 against 248 at 200%, and 549 against 415 at 500%.
