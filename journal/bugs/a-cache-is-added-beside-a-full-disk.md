# A cache was added beside a full disk

**How it showed.** `cache add` changed the map, waited for a minute, and said that the server with the full disk did not answer. The unfounded cache then failed `cluster status`.

**Who found it.** A model that tested the operator's runbooks on real processes.

**Cause.** A server that cannot save a map does not take it. The command checked only that each server answers.

**Fix.** It also needs room on the disk of each server that takes shards, and names the one that has none.

**Cost.** No cache is added until that disk has room or its server is drained. A disk that fills during the command still leaves it to be run again.

**Test.** `no_cache_is_added_beside_a_full_disk`.
