# Log and snapshots for followers are charged to nothing

**How it showed.** By reading. Each replica could keep 128 MiB of log for a slow follower, or three times its size for one that was sent a snapshot, however many replicas its server had. A snapshot that was being received had no bound at all.

**Who found it.** The review of `98c567c`.

**Cause.** The memory limit counted only keys and values.

**Fix.** The engine adds up keys, log in memory and snapshots on their way in. Once that is 256 MiB past the limit, the server counts as at its limit, and log is kept only for a follower that is catching up and has room.
Snapshots on their way in may not exceed that figure together. A replica whose shard is larger refuses it at once, and says that it is at its memory limit.

**Test.** `a_snapshot_is_charged_as_it_comes_and_one_that_cannot_fit_is_refused` and `a_server_that_is_out_of_memory_keeps_no_log_for_a_follower_that_is_stuck`.

**Cost.** A server that is near its limit refuses writes while a large replica catches up. Not measured.
