# On shared CPUs, a flood can have more than 4 writes in 1,000 time out

**How it showed.** It is what is left of [the collapse](write-flood-collapses.md), and shows mostly just past capacity.

- With four servers on two CPUs, or on four beside full gateways, one step of six had 0.6% of timeouts in one run of two.
- On two CPUs, in both runs, one step saved only 57 to 67% of an earlier one. The lightest step saved 1,300 to 1,500 a second with 8 to 13% `Busy`, where `98c567c` saved 3,400
  with 0.8% failing. The second flush may be much of that: with the gates held open it saved 1,100, with 11% failing.
- With 300 callers and three servers in one process on eight CPUs, up to 2.2% timed out.
- With values of 500 KB and servers of one CPU, 1 to 2% timed out at two to four times the connections that fill them, and 0.3% or less beyond that.
- With values of 500 KB, four servers on two CPUs and 64 connections, 7 to 9% timed out and 25 to 55 were saved a second. Some steps of 1.5 s had elections, which were not traced.
  `98c567c` saved one a second there, and half timed out.
- With such values, 100 callers and three servers in one process, 5 to 65 were saved in 2 s, where eight writers saved over 1,000. Another caller's small writes were mostly refused meanwhile. That was not traced either.

**Cause.** Where threads wait for CPUs, an attempt takes 6 ms with no flood at all, and one in a hundred takes three times the median. Most of that is spent in
replicating and flushing, after the write can no longer be refused. A gate also grows bold again after 5,000 answers, and the next stall then catches all that is open.

**Fix.** Open. A lower target (15% of the timeout) kept timeouts at 0.2% or less, but halved the rate. Counting only queues of over 2 or 3 ms raised the rate and
gave 1 to 6% of timeouts. [The server's notices](gates-close-on-servers-that-wait-for-cpus.md) did not end it: the test then passed in three runs of four, and had 4.1 timeouts in 1,000 in the other.
They raised the timeouts along with the rates: with four servers on two CPUs that other programs also used, 0.3 to 1.4% timed out at 32 to 256 connections, where up to 0.4% had, and about twice as many were saved.
In simulation, a flood of servers that wait 2.8 ms for a CPU keeps to 4 timeouts in 1,000 only by saving about a third of what a light load does.
With four servers on two CPUs, four fifths of a write's time is spent after its leader has taken it, and a disk's two flushes together are about a tenth.
Letting calls wait 30 ms for a core changed nothing that stood out from the noise, nor did sending every frame at once.
Not tried: longer turns for each shard, one call for many sessions' writes, and a leader that forecasts by its slow rounds and not its quickest.

**Test.** `few_writes_time_out_in_a_flood_whose_callers_and_servers_share_their_cpus`.
