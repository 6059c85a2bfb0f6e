# Three servers forget what only two of them knew

Among three servers with a map file no fix exists. With etcd or a fourth server it is fixed but for [some writes](#what-is-only-a-trade-off), and that is open.

**How it showed.** s2 was down while s0 and s1 saved writes. Those two then rebooted, on two old disks, or on an old and an empty one. All three became ready, and 30 of 30 keys read old values.
With four servers the same happens if the shard's one recorder is also old, or was down.

**Who found it.** A model that tried the admitted limits of `0be6ce6b` on real processes.

**Cause.** No disk that is left has any trace of the writes.

**Why three servers alone cannot mend it.** The map is a file, and the reader is a client that has seen nothing before.

1. s2 crashes. At noon the power fails for s0 and s1. At one all three boot, and s1 may have lost its disk.
2. s2 crashes. At noon the disks of s0 and s1 are copied, in one instant. The two save more writes, and the power fails. The copies are put back, or s1's disk is lost. At one all three boot.

At one, every disk has the same bytes in both, no memory has survived, and the clocks read the same. So any rule acts alike in both.
In the first the shard must serve, since it is promised to outlive a power cut together with one lost disk. In the second the pair must have saved the writes, since it is promised to go on with one server dead. So the second gives old values.
A counter outside the disk that survives a reboot and is not copied with it, as in a TPM, would tell them apart. No server is assumed to have one. Another model checked this proof, and agreed.

**Fix, with etcd.** In a cluster of under six active servers, a leader with a replica that is silent, or [does not save](a-replica-that-cannot-save-is-no-witness.md), stores the shard's last entry in etcd, every 0.8 s while that changes.
A start reads those keys before it takes etcd's map, which a recovery election already waited for. A log that ends before the entry then stops as for [a steward's record](../stewards-record.md).

| option | why not |
|---|---|
| Store every shard's entry all the time. | Three servers of 120 replicas would add about a gigabyte a day to etcd's history (calculated). While all three save, each is the others' witness. |
| Have a write wait for etcd while a replica is away. | It would close the last second, but one dead server and a dead etcd would stop a sound shard. |
| Hold the entry against longer logs too. | A replaced pair that ran on may have stored it, and would stop the true shard at a later start. It is [now done](restored-images-pass-once-their-fork-is-forgotten.md) for a running pair, since a server whose address has changed in the map stores nothing more. |

**Tests.** `etcd_stops_two_bad_disks_of_three_and_no_sound_ones` runs real processes. The contract is `two_bad_disks_of_three_serve_what_their_copies_had_and_a_fourth_server_stops_them`.

**Cost.** Two calls to etcd a round from each leading server while another is down, and one more at a start. Those writes count toward compaction, so etcd's history can be shorter in a long outage. Whoever restores all the folders on purpose must delete the keys first, or trust a replica of each shard.

## What is only a trade-off

Records are made after the acknowledgement. So two bad disks still undo these writes, if the third replica missed them:

| cluster | the writes | a rule that would save them | what that would cost |
|---|---|---|---|
| four or more servers | The last second's, and those of up to 15 s more if the recorders died or stopped saving then. After that the pair has no warrant. | A write that lacks its third replica waits for a recorder's flush. | A round trip and a flush more for each such write, and recorders whose work grows with the fleet's writes. |
| three servers and etcd | The last second's, those of an outage of etcd, and all if etcd goes back with the disks. | Such a write waits for etcd. | One dead server and an outage of etcd stop the shard. |

No rule closes this while a write is acknowledged on two flushes, among any number of servers:

1. The power fails everywhere at noon.
2. The disks of s0 and s1 are copied at noon. In the next millisecond those two flush a write and acknowledge it, while what they have sent to other machines is still on its way. The power fails everywhere, and the copies are put back.

Every disk has the same bytes in both, and the first must serve. So *every* write would have to wait for a third machine's flush, and not only those of a pair that knows itself alone. Neither rule of the table was built. The second has the outage that [a warrant from etcd at all times](a-pair-that-reaches-nobody-serves-on.md#what-is-only-a-trade-off) had when it was tried.

A third replica that answers while it catches up is the pair's witness too, so the writes that it has yet to receive count as missed. With etcd, [three bad disks of four](an-empty-recorder-passes-for-a-new-one.md#the-shards-that-the-empty-server-held) are a trade-off as well.

`two_old_disks_undo_no_write_that_was_saved_just_after_the_recorder_died` and `among_three_servers_two_old_disks_undo_no_write_of_an_outage_of_etcd` are expected to fail.
