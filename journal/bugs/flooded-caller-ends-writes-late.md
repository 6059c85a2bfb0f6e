# A flooded caller's writes ended after 700 ms

**How it showed.** A process that was offered 400,000 writes in a second had 90% of their outcomes after over 50 ms.

**Who found it.** The review of `98c567c`.

**Cause.** Writes have the top rank, which the bound on a lane's mail exempts, and nothing else limited how many a process had open.

**Fix.** Writes pass [gates](../../docs/control.md#concurrency-limits-for-writes). A process keeps only as many waiting as it can refuse in time, and refuses the rest on the thread that offers them.
A first version bounded each gate alone, and refused for as long as any was due. That kept the caller's one core at one gate for the whole flood.

**Test.** `a_flooded_caller_holds_few_writes_and_ends_them_all` bounds the writes that are open at once, on any machine, and
`a_caller_keeps_no_more_writers_waiting_than_it_can_refuse_in_time` those that wait, on a simulated clock. The first also judges their times, unless its threads waited for CPUs half as long as they ran.
`a_flood_of_writes_has_its_outcomes_within_50_ms` always judges them, so it needs quiet CPUs and is run by hand, with `--ignored`. In ten floods none was late, and the slowest took 26 to 49 ms.

**Cost.** With the default timeout, a burst of more than about 1,500 writes of different sessions or shards, beyond the gates' windows, has the rest refused.
