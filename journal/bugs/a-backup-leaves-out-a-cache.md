# A backup left out a whole cache

**How it showed.** With an old copy of the map, and etcd down or not in use, a backup exited with 0 and replaced the file that had the cache.

**Who found it.** An independent model's test.

**Cause.** The list of caches came from the map alone.

**Fix.** The servers are asked for their caches, and most servers of each durable shard must answer. The backup fails if one has a cache that the map lacks, unless that is volatile.

**What was rejected.** Demanding a confirmed map: an old copy of a file counts as confirmed.

**Test.** `a_backup_is_private_spares_other_files_and_has_every_cache_or_fails`.

**Cost.** One survey, which takes up to 2 s beside a silent server. A map so old that most servers of a shard are gone is refused.
