# Load beyond the racks' uplinks wastes much of them

The collapse is mended. The waste is open only for shallow buffers.

**How it showed.** In the simulator, with uplinks that are oversubscribed 3 to 1, a tenth more than they carry left 11% of calls in time, and 19% timed out.

**Who found it.** The first simulation that had [queues in the fabric](../racks.md).

**Cause.** Nothing measured a queue between two hosts, so hardly any load was shed, and 90% of calls were hedged.

**Fix.** At first a caller [shed pages by its loss](../racks.md#shedding-for-a-full-network), which left 33 to 42% of calls in time where 67% could be. It now [steers by delay](../congestion-control.md).

**What is open.** With an eighth of the default buffer, 34% are in time, and none times out. Such a buffer overflows whenever two pages overlap, so it needs a window that acts within a round trip. [Pacing alone lost](../congestion-control.md#what-lost).

**Test.** `load_beyond_the_uplinks_is_refused_and_the_rest_stays_in_time` has the small buffer, and still fails. `uplinks_with_their_usual_buffers_shed_what_they_cannot_carry`,
`a_full_link_stays_busy_with_calls_that_are_in_time_and_the_rest_are_refused` and `a_network_that_loses_datagrams_and_is_not_full_gets_no_page_shed` hold what has been gained.
