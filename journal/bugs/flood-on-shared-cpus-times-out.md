# On shared CPUs, a flood can have more than 4 writes in 1,000 time out

**How it showed.** It is what is left of [the collapse](write-flood-collapses.md), and shows mostly just past capacity.

- With four servers on two CPUs, or on four beside full gateways, one step of six had 0.6% of timeouts. On two CPUs one step also saved only 67% of an earlier one.
- With 300 callers and three servers in one process on eight CPUs, up to 1.2% timed out.
- With values of 500 KB and servers of one CPU, 1 to 2% timed out at two to four times the connections that fill them, and 0.3% or less beyond that.

**Cause.** Where threads wait for CPUs, an attempt takes 6 ms with no flood at all, and one in a hundred takes three times the median. Most of that is spent in
replicating and flushing, after the write can no longer be refused. A gate also grows bold again after 5,000 answers, and the next stall then catches all that is open.

**Fix.** Open. A lower target (15% of the timeout) kept timeouts at 0.2% or less, but halved the rate. Counting only queues of over 2 or 3 ms raised the rate and
gave 1 to 6% of timeouts. Not tried: longer turns for each shard, one call for many sessions' writes, and a leader that forecasts by its slow rounds and not its quickest.

**Test.** `few_writes_time_out_in_a_flood_whose_callers_and_servers_share_their_cpus`.
