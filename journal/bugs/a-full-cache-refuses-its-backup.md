# A full cache refuses its own backup

**How it showed.** `oncue restore --replace` told the operator to raise a quota under which the same keys had just been stored.

**Cause.** A shard takes any write while it is under its quota, so a full one is over it. The check also counted each key as if it had flags and an expiry.

**Fix.** A backup records each cache's quota, and a cache with at least that takes it. The keys go as `Change::Restore`, which a quota does not stop, though a server's memory limit does. So that no writer can pass its quota that way, a restore needs `admin`.
A strict quota was weighed. It would need the growth of every write under way, and a full shard would still pass it, since a `touch` adds 8 bytes.

**Test.** `a_cache_at_its_quota_takes_its_own_backup_and_is_full_again`.
