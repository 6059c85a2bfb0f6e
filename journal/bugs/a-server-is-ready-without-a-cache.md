# A server is ready without its replicas of an added cache

**How it showed.** A server lost its disk while etcd was down, and started from its installed map, which was older than one of the caches. When etcd was back it passed `/ready` and `shard status` for good, and that cache's shards stayed on two replicas.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** A server has room only for the caches that it starts with, and both checks looked only at the replicas that it had.

**Fix.** A server whose map has it in a founded shard of such a cache is not ready. `oncue serve` then drains, and starts again in the same process, from the later map. It does so even if its program has been reinstalled, which a second tester found missing. `shard status` lists each replica whose server does not know its cache, and fails.

**Test.** `a_server_that_started_from_a_map_without_a_cache_takes_it_up_by_itself`.

**Cost.** One restart that nobody asked for, with its proof. A program that links the server in must act on `Server::needs_restart` itself.
