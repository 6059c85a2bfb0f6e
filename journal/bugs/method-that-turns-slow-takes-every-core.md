# A cheap method that turned slow took every core

**How it showed.** In seed 8,211,747 of the swarm, a host had not caught up 1.5 s after the faults. Three slowdowns of thirty times overlap there, so handlers of 100 µs take 3 ms, then 90 ms, and then 2.7 s.

**Who found it.** A run of 20,000 seeds at `6c80d5a`. It was first put down to the test, which counts a slowdown as over before its last handler has ended. The author, while checking that, saw that the host had such a handler on
both of its cores, though its cache is guaranteed one. The method had by then run for 3 ms or more 29 times in a row, and still passed for short.

**Cause.** A cost is learned from one run in each 200 µs of work, going by the old mean. So a method of 2 µs is learned from once in a hundred runs, however long those have become, and it takes some 15 of them to
reach the half millisecond at which [long turns](../cores-and-lanes.md#long-handlers) are counted. Runs near a multiple of 200 µs can also miss the sample many times in a row.

**Fix.** After four long runs in a row a method's turns count as long, whatever its mean, until one is short. We first raised the mean itself, which [had cheap calls refused](slow-calls-raised-the-forecast-of-cheap-ones.md).

**The test was wrong too.** With the fix that host catches up in time. But two hosts still have such a handler until 3.3 s, and 7 calls between 2.7 and 2.9 s went unanswered, which the swarm took for long after the last fault.
Its first replacement, `0db1a21`, put off every check until 1.5 s after the last slowed handler. The review of that commit found it less strict: it excused every host and service, and passed this seed without the fix.

Now every host must have caught up at 2.7 s, as at first, and every call from then on must be answered. The one excuse is for a slowed service's own calls, until the last of its handlers ends that ran at the healing.
If that is after 2.7 s, the seed runs again with the same faults, and a load that lasts at least 0.2 s beyond that handler. Credit is demanded back after that load. Every other seed runs as it did at first.

**Test.** `a_cheap_method_that_turns_slow_is_soon_known_to_be_long` and `a_seed_with_three_slowdowns_at_once`, which without the fix says "host 0 has not caught up".

**Cost.** One more load for each run and each look at whether a turn is long, from the cache line of the mean; not measured. Until a method is known to be long it can still hold every core.
If short calls come between the long ones, that is still left to the mean. [A long call's own short turns](an-async-method-that-turns-slow-takes-every-core.md) no longer count as such.

## The first long run

The promise is that long handlers cannot take a neighbour's guaranteed cores. A review of the limits that the promises had gained found that no test was marked for the calls that start before the fourth long one has ended.
A handler cannot be stopped, and nothing tells that a call will be long before one has been, so those that start together with the first can always take every core. The next three could be held back, but one long run is more often a stalled core,
and every stall would then take a cheap method off the cores that it borrows. That fear was wrong, since the next short run ends it.

One long run is now enough, and `a_cheap_method_that_turns_slow_is_held_back_after_its_first_long_run` passes. In simulation `stalls` kept 99.76% of calls in time against 99.74%, and a host with long stops 86.9% against 86.8%.
