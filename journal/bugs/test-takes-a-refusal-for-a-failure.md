# Two tests failed for a stall of their machine

**How it showed.** `calls_end_when_nobody_answers_and_when_their_host_stops` failed once on a saturated machine. With its process paused for 25 ms at a time, it failed in 78 runs of 106, always with `Busy` where it wanted `Timeout`.

**Who found it.** The test itself, by failing on a saturated machine.

**Cause.** Its first call had 20 ms, and was too large to leave unasked. If a stall takes that time, the caller has not yet found its server silent, and rightly says that the request has not run.

**Fix.** A call with 5 s must be a `Timeout`. So must one with the default, which is made afresh only after the two refusals that a stall can cause. Its hosts have a secret of their own, so no other test's can answer from the dead port.

`a_flooded_caller_holds_few_writes_and_ends_them_all` judges times only if its threads had CPUs. It asked the kernel once its offering threads had ended, so it left those out. They now report their own times.

**Test.** Those two.

**Cost.** None.
