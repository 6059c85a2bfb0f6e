# Only a shard's own replicas remember how far it has come

**How it showed.** Two servers rebooted on old copies of their disks, beside a third that had been down since before the copies were made. All were ready, and 30 of 30 keys read old values.
Two restored images of memory, and a pair that had been replaced or overruled, also answered wrongly for as long as the third replica was away. The size of the cluster made no difference.

**Who found it.** These were stated limits. A review of the ways to lose data ran the first on real processes, and saw that each argument for a limit assumes that nobody outside the shard remembers.

**Cause.** Other servers knew a shard's roster and epoch, but nothing of its log.

**Fix.** [The stewards record](../stewards-record.md) each shard's latest committed entry, and a deputy records the stewards' own shards.

**Test.** `two_old_disks_give_no_answer_although_the_third_knows_no_better`, `a_running_pair_that_has_lost_recorded_writes_stops_and_keeps_its_log` and `three_old_disks_stop_until_one_is_trusted` run real processes.
`crates/store/tests/simulation/recorded.rs` has the images and the overruled pair.

**Cost.** Each server answers up to five small calls a second. Each message between replicas, and each flush, is one byte longer. Restoring only some servers from backups now takes `shard trust`.
