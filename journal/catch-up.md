# Catching up a large, busy shard

**Problem.** A snapshot moves at 62.5 MB/s, and the leader kept at most 128 MiB of log. With three shards of 512 MiB that each took 10 MiB/s, the log after a
snapshot was gone before the snapshot arrived, so a restarted server was sent snapshots for ever. Any fixed amount of log fails at some size.

**Options.** These were weighed by reasoning. Only the last was built.

| | |
|---|---|
| read old entries from the leader's disk | Compaction must wait instead, so it needs the same bound, and reads beside the flushes as well. |
| stream the log beside the chunks | The follower cannot apply it before the snapshot is whole, so the same bytes only wait elsewhere. |
| send the difference between two snapshots, in rounds | The follower must then save differences too, which is a second format on disk. |
| slow the writers to the follower's pace | It always converges, but one failing disk or link then sets the pace of a healthy majority. |
| **keep log in proportion to the snapshot, and slow writers by half at most** | It costs the leader memory while it lasts. |

**Why twice the snapshot is enough.** Take a snapshot of size *S* and writes at rate *W*. Writes are slowed to *W*/2 once *S* has been written, and only
while the follower has taken less than two bytes of log for each further byte. A snapshot has half the pace of the log, so it arrives within 2*S*/*W*.
A disk that can take the writes saves it within *S*/*W*. By then at most 2*S* is written, and from then on the follower gains.

Large snapshots go to a server one at a time. Side by side they share one pace, so each would need its log for as long as all take together.

**Result.** On loopback, with the shards above, a server that had missed 10 s was ready after 21 s, and all 30 MiB/s were saved meanwhile.

**A wrong guess.** At first a catch-up ended when the follower lacked less than a fixed number of bytes. In the simulation a follower that kept up well always had
more than that in flight, and its writers stayed slowed for good. Now it ends when the follower reaches, within 220 ms, the place where the log ended before.

**Later** the slowing was cut to a sixth, so that a slow follower never costs a fifth of the writes. By the same sum that takes three times the snapshot in log.

A catch-up now also [outlasts its leader](bugs/a-new-leader-begins-a-snapshot-again.md).

All of a server's catch-ups [share one budget](memory-pools.md).
