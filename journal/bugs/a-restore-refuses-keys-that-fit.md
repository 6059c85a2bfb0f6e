# A cluster refused its own backup

**How it showed.** At 86% of its memory limit, with small keys, the restore said that the keys would not fit.

**Who found it.** An independent model's test.

**Cause.** Every key counted for 52 bytes of overhead, although one without flags or an expiry takes 40.

**Fix.** Each key counts for its own overhead, by a function of the store.

**What was rejected.** Passing any limit that is no less than the saved one, as for quotas. A backup does not know its servers, and they may hold other caches.

**Test.** `a_cluster_that_is_nearly_full_of_small_keys_takes_its_own_backup`.

**Cost.** None.
