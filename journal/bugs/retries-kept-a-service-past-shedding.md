# Retries kept a service past shedding, and patient calls were refused

**How it showed.** Eight callers of the top rank, each waiting for its answer, kept a queue of 2 ms at a server of two cores. After a flood of one second they had 4,000 to 9,000 needless `Busy` a second, to the end of the run.
With ten callers it lasted 17 s. And of 50 writes with a timeout of 5 s, sent during a flood of 20 ms calls, about ten were refused, though all could have been served.

**Who found it.** A tester who tried to break [the fix for calls that wait in a lasting overload](calls-wait-in-a-lasting-overload.md), `5f00b64`, on real processes.

**Cause.** The refusals for being past shedding counted as losses, so callers that tried again at once kept the loss high. Only the end of the overload's hold could stop that, and any one lost call renewed the hold.
The rule also took no notice of a call's own timeout.

**Fix.** Only calls that are refused for their deadline count as lost. [Past shedding](../../docs/control.md#cutoffs) has a hold of its own, which only heavy losses of that kind renew.
A call with over twice the timeout of the last one lost waits as before. If such calls are lost too, theirs becomes the timeout to go by.

Since one verdict now holds for seconds, the loss is held against the throughput of the last 250 ms as well as that of the last 20, which a stall takes to nothing.

In six runs of the tester's case the refusals ended within about 3 s of the flood's end, and then were under 70 a second. In three more, all 200 patient writes were served.

**Test.** `a_few_lost_calls_do_not_keep_callers_of_the_top_rank_refused_after_a_flood` had 80,000 refusals in its last half second, and `patient_calls_of_the_top_rank_outlast_a_flood_of_that_rank` lost 64 of 100.
`the_few_calls_that_a_stall_loses_do_not_put_a_service_past_shedding` is for the stall.

**Cost.** A flood that lasts must show itself again about every 3 s, and calls wait meanwhile. In 10 s at twice what a simulated core can do, 98.7% of the refusals come within 100 µs, where 99.6% did. As many calls are answered.
Callers that keep a queue are still refused for the length of the hold after a flood, as those under a cutoff are.
