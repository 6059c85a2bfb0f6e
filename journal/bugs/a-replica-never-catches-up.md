# A replica never catches up

**How it showed.** In four ways.
- With values of 1 MB on a link of 200 Mbit/s, an empty server had been sent 2,107 MB of 150 after 90 s.
- On six crowded CPUs, a server with 512 MiB a shard was not ready after 90 s.
- A late copy of a snapshot's first chunk left a transfer that neither ended nor gave up.
- The lead returned to a shard's first replica in the middle of a snapshot, which then began again.

**Who found it.** The review of `98c567c`.

**Cause.** A chunk held a whole value, and was queued again every 200 ms while its first copy still waited in the link. Once that wait passed 2 s, every transfer began again behind the same queue.
Between crowded CPUs an answer is slow, and only one chunk was on its way at a time. The thread that writes snapshots ran at nice 10 and rested half of the time, even while a replica waited for it. Any answer counted as progress. And a handover took no account of a transfer.

**Fix.** Chunks are cut to 64 KiB. Up to 32 of a large snapshot are on their way, for as long as that adds under 100 ms to an answer. They are sent again after twice the time that the last took.
A transfer ends when its peer is silent for 2 s, when it says that it has lost the transfer, or after 30 s without progress.
The snapshot thread has the usual priority, and does not rest while a replica or a write waits for it. A leader hands over during a catch-up only if it must.

**Test.** `large_values_cross_a_slow_link_about_once`, `a_follower_that_seldom_gets_a_cpu_takes_many_chunks_each_time`,
`a_late_copy_of_a_snapshots_first_chunk_does_not_stop_its_follower_for_good` and `the_lead_does_not_return_while_that_would_begin_a_snapshot_again`.
The priority has no test of its own. With it and without the window, the crowded server was still not ready after 90 s.

**Cost.** The slow link now takes 7 s and 168 MB. The crowded server was ready after 50 s, with every write saved, on six CPUs that others used too and a disk in memory.
On a crowded CPU, snapshots now take time from writes; that was not measured. The messages change.
Leaders that fail [have a page of their own](a-new-leader-begins-a-snapshot-again.md).

Since the lead no longer returns during a snapshot, `a_shard_goes_on_when_a_stayer_dies_while_its_newcomer_is_filled` could miss the whole fill by asking only the first replica. On crowded CPUs it could also miss a fill of a few seconds between two answers. It now asks all three and kills the stayer that leads, and if it sees no stayer fill it makes another move.
