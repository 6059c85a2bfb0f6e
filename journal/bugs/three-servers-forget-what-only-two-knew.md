# Three servers forget what only two of them knew

It is fixed where the map lives in etcd, and open otherwise.

**How it showed.** s2 was down while s0 and s1 saved writes. Those two then rebooted, on two old disks, or on an old and an empty one. All three became ready, and 30 of 30 keys read old values.
With four servers the same happens if the shard's one recorder is also old, or was down.

**Who found it.** A model that tried the admitted limits of `0be6ce6b` on real processes.

**Cause.** No disk that is left has any trace of the writes.

**Why three servers alone cannot mend it.**

1. s2 crashes. At noon the power fails for s0 and s1. All three boot, and s1 may have lost its disk.
2. s2 crashes. At noon the disks of s0 and s1 are copied. The two save more writes, the power fails, and the copies are put back, or s1's disk is lost. All three boot.

Every disk has the same bytes in both, no memory has survived, and the clocks can read the same. The store promises to survive the first, so it answers in the second.

**Fix, with etcd.** In a cluster of under six active servers, a leader with a replica that is silent, or [does not save](a-replica-that-cannot-save-is-no-witness.md), stores the shard's last entry in etcd, every 0.8 s while that changes.
A start reads those keys before it takes etcd's map, which a recovery election already waited for. A log that ends before the entry then stops as for [a steward's record](../stewards-record.md).

| option | why not |
|---|---|
| Store every shard's entry all the time. | Three servers of 120 replicas would add about a gigabyte a day to etcd's history (calculated). While all three save, each is the others' witness. |
| Have a write wait for etcd while a replica is away. | It would close the last second, but one dead server and a dead etcd would stop a sound shard. |
| Hold the entry against longer logs too. | A replaced pair that ran on may have stored it, and would stop the true shard at a later start. It is [now done](restored-images-pass-once-their-fork-is-forgotten.md) for a running pair, since a server whose address has changed in the map stores nothing more. |

**Tests.** `etcd_stops_two_bad_disks_of_three_and_no_sound_ones` runs real processes. `with_nobody_outside_two_old_disks_give_no_answer` and `with_nobody_outside_an_old_and_an_empty_disk_give_no_answer` are expected to fail.

**Cost.** Two calls to etcd a round from each leading server while another is down, and one more at a start. Those writes count toward compaction, so etcd's history can be shorter in a long outage. Whoever restores all the folders on purpose must delete the keys first, or trust a replica of each shard.

**What is left.** A map in a file, the writes of the last second, those made while etcd was down, and an etcd that goes back with the disks.
