# A restore just after a flush says that the cache has keys

**How it showed.** For up to 0.5 s after an acknowledged `flush_all`, a restore failed with "default has keys", 10 times in 10.

**Who found it.** A model that wrote none of the code found it.

**Cause.** It believed the servers' counts, which lag. Those also have expired keys until they are swept.

**Fix.** A scan decides first. The counts are still needed for stale values and leases, which a scan leaves out, so the restore then waits for as long as they fall.

**Test.** `a_restore_just_after_a_flush_finds_no_keys`.

**Cost.** A cache that has only stale values or leases is refused 2 s later. One that is sweeping expired keys is waited for.
