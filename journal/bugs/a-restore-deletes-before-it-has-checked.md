# A restore deletes keys, and then fails on what it could have checked

**How it showed.** `restore --replace` emptied the cache and failed, in two ways. One backup had sound checksums and a key of 300 bytes. Another was of 20 MB under a lowered quota of 4 MiB, and went into a volatile cache of 4 MiB, which kept 414 of its 2,000 keys. A third model showed the second with no lowered quota, by restoring a full volatile cache into more shards. The old keys were in the file that the error named.

**Who found it.** Two models that wrote none of the code found one way each.

**Cause.** The first reading checked no key or value. And a quota as large as the saved one always passed, which is right only for a durable cache: that lets restored keys pass its quota, and a volatile one evicts them.

**Fix.** The first reading applies a write's limits, and each shard of a volatile cache must hold its keys in its part of the quota.

**Test.** `a_backup_with_a_key_or_value_that_no_write_could_have_is_refused`, `a_saved_quota_is_not_enough_for_a_volatile_cache`.

**Cost.** A backup of a volatile cache that was over its quota for a moment needs a larger quota.
