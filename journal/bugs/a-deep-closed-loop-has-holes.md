# A closed loop whose pages queue for over half of their timeout has holes

This is open on shared CPUs.

**How it showed.** Twelve pages of 75 calls were kept open on two floating cores, with a timeout of 1.5 times the median page's time. 120 to 413 of 480 had holes, where under 10 were that slow.

**Who found it.** [The comparison of interfaces](../runs.md#other-interfaces), at `d977251f`.

**Cause.** A request that was deferred a second time was judged as if it stood at the end of its line, although it goes to the front. Those few refusals were enough to begin an overload, and callers that tried again at once kept it up.

**Wrong guesses.** We blamed attached reads joining runs, workers that share a CPU, the mean cost in forecasts, and the margin for refusals.

**Fix.** Only new requests get a forecast, an overload needs [10 ms of lost work](../onset.md), and a retest passes a queue of up to three quarters of the timeout. Then 0 to 6 pages had holes, on 32 CPUs with a load average of 40.

**What is left.** We took that for a cure. At a load of 85 the test failed ten runs of twelve. The attached service had holes in 83 to 398 pages in nine of them, and the linked one in 28 to 57 in three.
Our guess, which is not traced, is that a stall loses the 10 ms of work, and that callers who try again at once keep that overload up until its retest.

**Test.** `pages_that_queue_for_two_thirds_of_their_timeout_are_whole`, `a_request_that_is_deferred_again_is_not_refused_for_the_line_behind_it` and `such_callers_do_not_prolong_an_overload_that_a_flood_began`.

**Cost.** A mild overload of batched calls takes longer to count as lasting: up to 100 ms after its first loss, for an excess of a tenth.

With handlers of a millisecond on one core, [a third of the timeout can be enough](a-short-closed-loop-starves-its-callers.md). Half is enough with handlers of 600 µs and mixed timeouts: in `a_deep_loop_of_slow_calls_with_mixed_timeouts_loses_none`, 1 read and 42 writes failed of 114 each. Since [long calls are kept in order](../slow-calls.md), 24 reads and 33 writes fail. That has not been traced.

**A trace of that test** shows its core running one call in every two turns. Its simulated host reads the socket before it ends the handler whose turn is over. So a granted request is charged for that handler twice, as its wait in the socket and as a queue, and is deferred again: 116 calls took 236 grants.
With the two steps in the other order, the test loses no call. That changes the rig and not the product, so it is not made, and it would not mend the real loop of the other test.
