# The feeds of read copies ignored their cache's rights

**How it showed.** A workload with `admin` on the service `store`, and no right to a cache, read that cache's values with `oncue call store fill` and `pull`.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** Neither handler looked at the shard's cache, as `scan` does.

**Fix.** A feed is given only to a caller that may read the cache, or that is of the server's own workload. Asking for the right alone would have stopped the copies of a cluster whose policy gives its servers only `store`. One pull covers many shards, so a denied shard is answered as one that is not there.

**Test.** `only_a_caches_readers_can_read_its_copies_and_only_servers_can_be_fed`.

**Cost.** Servers that are of different workloads need `read` on each other's caches for read copies.
