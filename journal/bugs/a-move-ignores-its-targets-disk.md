# A move took no account of its target's disk

**How it showed.** A shard of 29 MiB moved to a server with 80 MiB free, which then failed `/ready` as full. A shard of 74 MiB was sent to one with 70 MiB free, and the drain had not ended after 70 s, although another server had 444 MiB.

**Who found it.** A model that tested the promises on real processes. `0be6ce6b` has it too.

**Cause.** A steward asked only whether a disk was full already. A newcomer that fails to save its snapshot has that space free again, so its disk seems well. Its leader went on saying that it was being filled, and the move was never overdue.

**Fix.** While shards must move, a survey also asks each server for its usable disk, as a restore does, and both use one sum. A move starts only if the disk holds the server's durable replicas, those on their way, the largest once more, and some log. It is called off if for ten seconds the disk cannot hold that without the log. `status` names the disk that comes nearest, and a new server that waits for its disk.

The first shard now stays, and `status` asks for 71 MiB more. The second goes to the larger disk. If the small disk loses its room only after the move has begun, the drain ends in 14 s.

**Options that were turned down.**
- The manual's allowance, of two and a half times the data and 300 MiB, would hold up repairs that fit.
- A check at the start alone leaves the drain stuck if another program takes the room, or if an earlier release began the move.
- To call a move off at once would heed the moment in which a snapshot is saved but not yet counted.

**Tests.** `a_drain_says_which_disk_is_too_small_and_ends_once_that_has_grown`, `a_move_whose_disk_has_lost_its_room_goes_elsewhere`, and the rest of `steward/tests/disks.rs`.

**Cost.** One more small call to each server in each survey, while shards must move. A server that does not answer it gets no replica in that round.

**Limits.** A server of `0be6ce6b` does not tell its room, and is treated as before. Servers that share a file system each count all of its free space.

**What the first fix missed.** Another model showed that an automatic repair still filled a disk. It gave a server up and began its moves in one step, on a survey that had had no reason to ask about disks. No move starts on such a survey now, so a repair begins one survey later. The test is `a_repair_fills_no_disk_that_is_too_small`.
