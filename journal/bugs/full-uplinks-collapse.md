# Load beyond the racks' uplinks wastes much of them

The collapse is mended. The waste is open.

**How it showed.** In the simulator, with uplinks that are oversubscribed 3 to 1, a tenth more than they carry left 11% of calls in time, and 19% timed out.

**Who found it.** The first simulation that had [queues in the fabric](../racks.md). It has not been tried on a real network.

**Cause.** Nothing measured a queue between two hosts, so hardly any load was shed, and 90% of calls were hedged.

**Fix.** A caller [sheds pages and stops hedging](../racks.md#shedding-for-a-full-network) while datagrams are lost and the round trip is long.

**What is open.** At 1.5 times the uplinks' rate, 33 to 42% of calls are in time where 67% could be. With an eighth of the default buffer it is 25%, and 1.3% time out.
Such a buffer overflows whenever two pages overlap, so it needs congestion control within a round trip, which oncue does not have.

**Test.** `load_beyond_the_uplinks_is_refused_and_the_rest_stays_in_time` has the small buffer, and still fails. `uplinks_with_their_usual_buffers_shed_what_they_cannot_carry` fails with three seeds of eight, and its own is one.
`uplinks_with_their_usual_buffers_do_not_collapse` and
`a_network_that_loses_datagrams_and_is_not_full_gets_no_page_shed` hold what has been gained.

**Cost.** Paths to two or more servers that lose over 1% of a caller's datagrams, and have 250 µs of jitter, look full. That caller then sheds pages, also those that need neither server. That has been [mended in part](lossy-paths-pass-for-a-full-network.md).
