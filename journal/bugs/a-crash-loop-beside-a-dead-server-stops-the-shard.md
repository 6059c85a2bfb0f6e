# A crash loop beside a dead server stops the shard

**How it showed.** One of three servers was dead. A second was killed 99 times, from 2 to 198 ms after each start, and was then left to run. In all five runs, shards then waited for the dead server. `67ca83f` went on.

**Who found it.** An outside audit.

**Cause.** A peer [confirms a start alone](../confirming-a-start.md) only if the disk lists the last start that this peer heard. The disk lists its last confirmed start, and the three latest since.
If the peer hears a start that dies unconfirmed, three more that are saved but not heard push that one off the list. The disk then looks like a restored image.

**Fix.** A start first asks a peer which start it last heard, and saves just that one beside its own. The peer moves on only when it sees the new one saved, and only then do its answers count.
So a list of three is enough for any number of starts, as the model checks. Two other ways were tried first:

- A list of 32 starts passed four of four runs, which confirms the cause. It was not kept, since it only moves the limit, and the list is copied with every envelope.
- `8eab8c8` had the peer answer at once, and the start save its confirmation at once. Five of six runs then passed. It was taken back, since it only narrows the window, and `an_old_disk_with_the_latest_term_does_not_win_a_recovery_election` failed with it.

**Test.** `starts_that_nobody_hears_stop_no_shard_beside_a_dead_replica` and `a_crash_loop_that_begins_as_a_peer_dies_stops_no_shard`.

**Cost.** A start is confirmed one beat later, which is up to 40 ms.
