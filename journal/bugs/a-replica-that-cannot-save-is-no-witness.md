# A replica that cannot save is no witness

**How it showed.** Three servers had their map in etcd. s2's disk was full or hung, and the other two saved writes and then rebooted on old disks. 30 of 30 keys read old values.

**Who found it.** A model that tested the fixes to the stewards' record on real processes.

**Cause.** [The record in etcd](three-servers-forget-what-only-two-knew.md) was kept only while a replica was unheard. This one was heard, and wrote nothing down.

**Fix.** A leader also records a shard if some replica has not saved what was applied 200 ms before, whatever the reason.
To ask for a full disk would miss a slow one and a long catching up. To record at any lag would write to etcd under every load.

**Test.** `a_replica_that_is_heard_and_cannot_save_is_no_witness`.

**Cost.** Two calls to etcd every 0.8 s from each leading server while a replica lags that much.

**Also.** A start took "permission denied" on those keys to mean that there were none. That is now an error, unless the map is still in its one key, where a user may lack that right. It was found by reading, and has no test.
