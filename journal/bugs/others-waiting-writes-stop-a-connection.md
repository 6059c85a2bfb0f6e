# Others' waiting writes stop a connection

**How it showed.** 100 clients each left a `noreply` set of 1 MB for a dead shard. A connection with nothing waiting then sent one of 5 KB to a live shard, and its next `get` had no reply in 10 s.

**Who found it.** A model that tested the gateway of `0be6ce6b`.

**Cause.** No `noreply` value of over 4 KiB was read while the whole gateway's backlog was full.

**Fix.** Half as much again as the backlog's limit is divided among the shards, and a value is read while its own shard has not used its part. With many shards one value can be larger than a part, so it may pass that only while under half of the pool is in use.

Asking only whether the shard is stalled was not built: a full shard saves some writes and refuses others, so it never seems stalled, and would have had no bound.

**Test.** `others_writes_to_a_dead_shard_hold_up_no_connection_that_uses_a_live_one`.

**Cost.** Waiting writes may take three eighths of the pool, or about half with large values and many shards, where they took a quarter.
