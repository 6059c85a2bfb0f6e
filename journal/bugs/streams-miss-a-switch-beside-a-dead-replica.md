# Streams miss a switch beside a dead replica

**How it showed.** Streams that were opened by key while the shard count changed ended as `Busy` if an old replica was dead.

**Who found it.** A model that wrote none of the code found it.

**Cause.** A search asked for its new shard only if its last refusal was a decline, and the dead replica is asked last.

**Fix.** It asks if any replica has declined.

**Test.** `a_stream_follows_a_change_of_shards_beside_a_dead_replica`.

**Cost.** None.
