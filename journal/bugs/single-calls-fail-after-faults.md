# A call can fail well after the faults have ended

**How it showed.** Three of the swarm's 20,000 seeds from 9,100,000 failed, at `787bac6c`. In 9107374 a call of 100 KB each way ended as `Busy`, four seconds after the faults.
In 9102707 and 9117400 a call to the store missed, over 1.5 s after them. No seed reported a wrong answer or a lost write.

**Who found it.** The swarm.

**Cause.** We traced every frame of the three seeds at that commit, and found two.

- **9107374 had run out of credit.** Nineteen calls of 4 MB had no credit for a probe, and the echoes of MTU probes cancelled each ping for more. The check's own first call drew that ping, 4 s after the faults, and its second then met their 80 MB. That is [the hang of a patient page](a-short-cut-hangs-a-patient-page.md), which has been mended since.
- **In the other two, a write was its session's first large request since the path had shrunk.** In 9102707 the caller took 7.5 ms of silence for the write's usual time, and the search then took 2.2 ms. The write ran for 13 ms, of the 11 that were left. In 9117400 such a write reached its server with 16 ms left of about 22; we did not trace its end.

**Fix.** A small probe follows a slow method's large request, and its echo reports the loss within a round trip. A session sends one a second, and another for a larger datagram, since a prefix that fits would otherwise use up the turn of the bytes that do not.

We first took a method for slow from a usual silence of 5 ms, and the test still failed. Its trace showed that the caller of a handler of 13 ms had learnt only 4.2: its third probe left just before each answer, which then taught it nothing.
So a method is slow for a call if its usual silence is over an eighth of that call's timeout. That also spares patient calls the probe.

**Cost.** A small datagram each way, about once a second, in sessions with such requests. The search's nine round trips remain. A path that shrinks within a second of a probe is found as late as before, and so is one that drops only a response. Not run on a real network.

**Test.** `the_first_large_call_of_a_slow_method_is_in_time_on_a_path_that_shrank_long_ago` fails without the fix. `slow_requests_that_fit_a_small_path_draw_few_probes_and_hide_no_loss_of_a_larger_one` bounds the cost. `no_call_fails_after_faults_that_leave_a_small_path` has the seeds. A change to a call's bytes or timing alters these seeds' course, so look for the cause at that commit.

**Tried before the trace.** Those seeds pass at `fd74a182`, which proves nothing. Neither 2,400 lasting seeds from 9,107,000 nor 1,500 seeds of a search for just this, `calls_are_answered_in_time_on_a_small_path_that_was_lossy_a_while_ago`, showed it again.
