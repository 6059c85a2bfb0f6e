# A cache of 12,000 shards stops every other cache

**How it showed.** Three servers took `cache add --shards 12000`. No key of the first cache could be read 45 s later, and no command takes a cache out.

**Who found it.** A model that wrote none of the code, on real processes of `78e0a44b`.

**Cause.** [Idle replicas take CPU](idle-replicas-take-cpu.md), and nothing bounded their number.

**Fix.** A command refuses to put [over 1,000](../replicas-a-server.md) on a server.

**Tests.** `no_cache_is_made_that_would_overload_the_servers`, `a_map_may_not_cross_the_limit_and_one_that_is_over_it_may_only_not_grow` and `a_cluster_with_too_many_replicas_takes_no_more_and_can_still_be_changed`.

**Cost.** Three servers can no longer begin with over 1,000 shards.
