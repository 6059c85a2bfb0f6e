# A volatile catch-up had durable writes refused

**How it showed.** While a follower received a volatile shard of 600 MiB, every write to an almost empty durable cache was refused as out of memory, for about 6 s.

**Who found it.** An independent model's test.

**Cause.** The engine counted volatile keys as log, and judged every replica by one sum. Volatile snapshots also lowered the size of the durable one that a server would receive, and made durable leaders drop log that followers needed.

**Fix.** `Usage` keeps keys, log and incoming snapshots by class. A durable replica heeds durable bytes alone, and a volatile one both. Since volatile keys no longer hold durable logs back, they are evicted for what those take beyond 256 MiB.

**What was rejected.** Dropping a volatile replica's stale keys before its snapshot comes, which was not tried. It would save memory, but logs beside a full volatile cache would still have had durable writes refused.

**Test.** `a_volatile_catch_up_takes_no_room_from_durable_replicas` and `durable_logs_push_volatile_keys_out_before_they_have_writes_refused`.

**Cost.** Durable logs may take their 256 MiB while a server holds two copies of a volatile shard.
