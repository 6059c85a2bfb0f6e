# Volatile keys were charged to the disk

**How it showed.** With 350 MiB of volatile keys and 365 MiB of free disk, none of 140 durable writes was saved, and every server failed `/ready`.

**Who found it.** An independent model's test.

**Cause.** The housekeeper gave the disk's budget every replica's size, so room was held back for snapshots that are never written. Volatile keys also raised the log's allowance.

**Fix.** It gives only those of durable replicas. Readiness, admission and the stewards take the same verdict.

**What was rejected.** Giving the budget the engines' sum of durable bytes: it needs each shard's size beside its snapshot's.

**Test.** `volatile_keys_that_outgrow_the_disk_leave_it_to_durable_writes`.

**Cost.** Beside a large volatile cache, durable shards take snapshots sooner than they did: as soon as without it.
