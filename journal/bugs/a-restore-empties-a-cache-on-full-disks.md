# `restore --replace` deleted keys that it could not replace

**How it showed.** On full or small disks it passed its check, deleted every key, and wrote none or some. Into a volatile cache it reported 5,000 keys and left 999.

**Who found it.** An independent model's test.

**Cause.** The check looked only at the memory of durable caches, and a full disk takes a flush.

**Fix.** Most servers of each shard must answer, and have a disk that holds the snapshots and some log once the replaced keys are gone. They tell its size by the new method `disk-room`. Volatile caches are held to their quotas and allowances, and counted afterwards.

**What was rejected.** A new field in the status, which would change a message that the release before reads. Demanding room now, which refused a small backup on a disk that was full of the very keys to be replaced.

**Test.** `a_restore_that_the_disk_cannot_hold_deletes_nothing` and `a_restore_that_a_volatile_cache_cannot_hold_deletes_nothing`.

**Cost.** A server of the release before tells only whether it is full now. No room is reserved, so a disk that others fill meanwhile still stops a restore. A volatile cache is read back, and the file read once more.
