# A replica that was set aside lost what had rotted since the last scrub

**How it showed.** An overruled replica had the last copy of 105 keys, all in memory. Its snapshot had rotted. The export of its copy gave five, and failed.

**Who found it.** An independent model's test of [the fix for the log](a-copy-drops-what-follows-rot.md), on real processes.

**Cause.** A copy is made from the disk. By then the replica had let go of its keys.

**Fix.** A replica that leaves or is overruled hands over its state and its unapplied entries. The copy is then read from the device. If its snapshot or its log lacks anything, it gets a snapshot from memory, and a rotten one goes to `damaged/`.

Another model then stopped a server as soon as `cluster drain` said that it could, and 10 of 56 keys were missing again. So SIGTERM waits up to 10 s for these checks.

**Options that were turned down.** To check the copy as it is made would stop the thread that flushes every shard's log. So the thread for snapshots does it, just before the snapshot that takes the replica's place. To write every copy from memory would cost a shard's size on disk, where a link costs nothing.

**Tests.** `a_running_leaver_keeps_the_keys_that_its_snapshot_has_lost`, `an_overruled_replica_keeps_what_has_rotted_in_its_log_or_its_snapshot`.

**Cost.** Each copy is read once, and its keys stay in memory until then. A leaver's server follows no later map meanwhile, and an overruled one's writes no other snapshot. That was not measured. A server that is killed first, or whose disk is also too full for the copy, still has only what its disk had.
