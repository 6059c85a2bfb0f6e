# Values from many shards starved the small reads of others

**How it showed.** Beside one connection that repeats a `get` of 300 values of 60 KB in a cache of 300 shards, 44% of another's lone `get`s failed, and none at another gateway.

**Who found it.** Not recorded.

**Cause.** Only what did not fit in 64 KiB for each shard [waited for room](large-reads-starve-other-connections.md). The first responses of one `get` could together be many megabytes.

**Fix.** A batch's first calls share 3 ms of the link evenly, and each tells its server how much it may bring. All further calls use `get-large`, so the transport goes on expecting little of first ones.

**Test.** `a_small_batch_does_not_wait_for_a_siblings_values_from_many_shards`. In the case above no lone `get` failed.

**Cost.** The request's format changed. A shard whose values are over its share takes a second round trip. At 10 Gbit that share is under 64 KiB only if a `get` makes over 57 calls, and at 1 Gbit over 5. The time was not measured.
