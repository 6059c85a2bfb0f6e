# The first large call on a small path can fail

**How it showed.** In seed 4626 of the swarm's lasting runs, a path shrank to 524 bytes. Four seconds later a call of 100 KB each way, with 20 ms, ended as `Busy`. The other 5,999 seeds pass.

**Who found it.** The swarm.

**Cause.** Not traced. It came with the rule that a caller [probes unprompted only after 5 ms of silence](../path-mtu.md#probes-in-an-overload), so the search probably begins too late for that deadline.

**Fix.** None yet. The rules that ask sooner pass all 6,000 seeds, but each fails a seeded test of load.

**Test.** `a_small_path_is_found_within_its_first_large_call`. Shorter headers and batches changed the course of its seed, which now passes, as do all 6,000. The rule for probing is as it was, so the bug is taken to be open.

**Cost.** None.
