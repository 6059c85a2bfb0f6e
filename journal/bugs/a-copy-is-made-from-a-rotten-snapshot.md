# A replica that is set aside loses what has rotted since the last scrub

**This is open.**

**How it showed.** An overruled replica had the last copy of 105 keys, all in memory. Its snapshot had rotted. The export of its copy gave five, and failed.

**Who found it.** An independent model's test of [the fix for the log](a-copy-drops-what-follows-rot.md), on real processes.

**Cause.** A copy is made from the disk. By then the replica has let go of its keys.

**What is left to try.** The replica could hand its state over with the save that sets it aside, and the copy's snapshot be written from that if the file fails its check. That check reads a whole snapshot, so it must not run on the thread that flushes every shard's log.

**Test.** `a_running_leaver_keeps_the_keys_that_its_snapshot_has_lost`, which is expected to fail.
