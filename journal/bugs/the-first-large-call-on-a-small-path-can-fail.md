# The first large call on a small path could fail

**How it showed.** In seed 4626 of the swarm's lasting runs, a path shrank to 524 bytes. Four seconds later a call of 100 KB each way, with 20 ms, ended as `Busy`. The other 5,999 seeds passed.

**Who found it.** The swarm.

**Cause.** Later changes altered that seed's course, so we swept what can come before such a call instead. Its announcement, with the prefix, is itself too large, so nothing reports a loss. Two pasts then made it fail.

- A stall of 2.5 ms or more draws a check of the path, and the gaps between checks doubled to 100 ms although the server had been heard in between. The call then drew none.
- A method that has been slow waits a third of its time before a probe, and twice that for a first grant. So the search began after 13.3 of 20 ms, which failed with a round trip of 0.5 ms.

We had guessed that the rule of 5 ms of silence was the cause. It is unchanged. We cannot tell which of the two the seed met.

**Fix.** Each new silence gets a check, 5 ms after the last at the soonest. A first grant is waited for at most 2 ms longer than an answer.

**Test.** `a_large_call_is_answered_in_time_on_a_path_that_has_just_shrunk_whatever_came_before` has 384 cases, and fails without either change. `a_small_path_is_found_within_its_first_large_call` is the seed.

**Cost.** A session may send one more probe of 72 bytes for each stall of its server.
