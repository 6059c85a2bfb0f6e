# An empty volatile cache evicts the keys of another

**How it showed.** A volatile cache of three shards had 143 MiB under a limit of 400. Adding an empty one of 30 shards evicted three quarters of its keys.

**Who found it.** A model that wrote none of the code.

**Cause.** Each volatile replica had an equal share of the memory, whatever it held.

**Fix.** A replica claims a quarter more than its shard holds, and the rest of its share is lent to the others. It goes by its leader's size, and has no ceiling until it knows that. Otherwise a server that came back empty would lend nothing, and have its leaders evict.

Granting quotas first was weighed and not built. An empty cache with a large quota would then have emptied one that has none.

**Test.** `what_empty_replicas_do_not_use_is_lent_until_they_grow`.

**Cost.** Shares are worked out every 50 ms, so replicas can pass the limit by what is written meanwhile. Once both caches are full, they still share by their numbers of shards.
