# A volatile cache that lives on lent memory refuses its own backup

**How it showed.** A volatile cache held 29 MiB beside an empty one. `restore --replace` of its own backup said that a server would evict its keys, and changed nothing.

**Who found it.** A model that wrote none of the code, with real processes. No release had it.

**Cause.** Servers had begun to lend what a volatile replica does not use. The restore's check still divided the memory equally.

**Fix.** The check calls the servers' function, with the sizes that the replicas will have. The restore does not wait for that part of an allowance which is lent only as a replica grows.

**Test.** `a_restore_counts_the_memory_that_an_empty_volatile_cache_lends`.

**Cost.** Lent memory is not sure. If the lender fills meanwhile, or the restore outruns a server's sharing, which runs every 50 ms, restored keys are evicted. The restore's count of the keys then fails it.
