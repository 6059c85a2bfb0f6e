# A rebooted server was sent all its data again

**How it showed.** A server with a sound disk rebooted, missed 20 of 300 MiB, and was sent 325 MiB. With 1,250 MiB under a limit of 1,400, over half of all new keys were refused as `out of memory` while it caught up. A restart of its process alone did neither.

**Who found it.** A model that tried ordinary outages on real processes.

**Causes.** There were three.

- A replica without a proof doubts the end of its log, and asked for everything after the commit index that it had saved. That index lags by at least one entry. The leader keeps the log only from what the follower had acknowledged, so the one entry between was gone, and a snapshot was the only way.
- Large snapshots were meant to go to a server one at a time. But a replica started one as soon as it was asked, by what it knew at the end of its last turn. A returning server's rejections arrive together, so all started.
- The receiver counted the incoming copies against the room for writes, and one full replica refuses for its whole shard.

**Fixes.** Every append already has the hash of the log that it continues. A suspect whose own hash is the same there has nothing to doubt, so it takes the append. A snapshot starts only as its replica advances, just after it is told what the others have started. Incoming copies no longer count against writes: refusing those never made a copy smaller, and copies have their own bound.

**The option that was not taken.** The leader could keep an absent follower's log from its saved commit index. It does not know that index, and a new leader would have trimmed it anyway.

**Tests.** `a_rebooted_replica_is_sent_only_the_log_that_it_missed`, `a_large_snapshot_waits_for_one_that_another_shard_has_started_in_the_same_turn` and `a_snapshot_on_its_way_in_has_no_write_refused`.

**Cost.** A server's keys can grow to its limit while it receives a copy, so it reaches its former worst case more easily.

**What is left.** A replica that has missed over 16 MiB of one shard is still sent that shard whole. The log that a *sender* keeps for a catch-up still counts against its room, since without that log the catch-up would never end. Two engines of one server can each start a snapshot in the same instant.
