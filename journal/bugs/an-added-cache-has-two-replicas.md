# `cache add` made a durable cache with two replicas

**How it showed.** Beside a server that counted as gone, it said "ready". The status passed, and one crash then stopped the cache.

**Who found it.** An independent model's test.

**Cause.** Placement made do with the servers that took shards.

**Fix.** A cache with fewer replicas than the first is declined, and one that exists fails the status.

**What was rejected.** Placing replicas on the absent server, which could not be founded.

**Test.** `no_cache_is_added_beside_a_silent_server_or_with_too_few_replicas`.

**Cost.** One that exists is mended only by restoring a backup into a new cluster, since no shard can gain a replica and no cache can be removed.
