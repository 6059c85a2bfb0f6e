# An emptied etcd lacks an idle shard's record

**How it showed.** A shard was recorded while its third replica was down, and etcd then came back empty. Two old disks later gave old values.

**Who found it.** An independent model's test.

**Cause.** A leader stored only records that it had not stored before.

**Fix.** It stores them again every five seconds.

**Test.** `an_idle_shard_is_recorded_again_when_etcd_has_lost_its_record`.

**Cost.** A write to etcd every five seconds for each leader whose shard lacks a replica.
