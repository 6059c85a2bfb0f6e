# Load beyond the racks' uplinks collapses

**How it shows.** In the simulator, with uplinks that are oversubscribed 3 to 1, the SLO holds at 1,000 pages a second, which is 93% of what they carry. At 1,200, 11% of calls are in time and 19% time out.

    oncue bench workloads/oversubscribed.toml --on sim --servers 100 --seconds 0.1 --scale 1.5

**Who found it.** The first simulation that had [queues in the fabric](../racks.md). It has not been tried on a real network.

**Cause.** Grants protect a receiver's own link, and cutoffs follow a host's own queues. Nothing measures a queue between two hosts, so hardly any load is shed.
Instead every call is overdue: 90% were hedged, with 3.4 probes for each call. From its second round a hedge needs no budget, since that is how a read leaves a dead server.
That is from the counters and the code.

**What might mend it.** A caller whose calls are overdue at most of its servers could count that as its own overload, and shed whole pages by rank. That has not been tried.

**Test.** `load_beyond_the_uplinks_is_refused_and_the_rest_stays_in_time`, where 19% of calls are in time and 2% time out.
