# The status passes on an old copy of the map

**How it showed.** `cluster status` said that 3 of 3 shards were ready, while a cache that its copy lacked was stopped.

**Who found it.** A model that wrote none of the code, on real processes of `78e0a44b`.

**Cause.** It judged only the caches of its own map, and failed for a map that was behind the servers only with etcd.

**Fix.** It fails if a server has a later version, or a cache that the map lacks.

**Test.** `the_status_fails_on_a_copy_that_lacks_a_cache_whatever_its_version`.

**Cost.** A script that asks with an old copy now sees a failure.
