# A recorder's old disk vouches for old disks

It is fixed where the recorder has not rebooted. The rest is open. It cannot be mended with a map file, or with an etcd that goes back too.

**How it showed.** Among four servers, the third replica was down while a pair saved writes. The pair rebooted on old disks. The recorder restarted on a copy of its folder from the same time, and the shard served old values.

**Who found it.** A model that read the journal for faults that the known issues lacked.

**Cause.** Only a missing or damaged file counted as a loss of records. The recorder's proof could show that its folder had gone back, but only its replicas heeded that. A recorder without replicas did not even move its proof on.

**Fix.** A start whose proof is ahead of its log leaves the file `records-old`. Its records then still stop a log that lacks them, but count as [lost](an-empty-recorder-passes-for-a-new-one.md) until each is made anew, and it has no handover. A server without replicas flushes its log after each save of its records.

| option | why not |
|---|---|
| Delete the records. | They may still be later than those of any other recorder. |
| Do the same for any damage to the log. | Among four servers, a power cut with one rotten log would stop sound shards. |
| Believe no recorder that has rebooted. | Every power cut would stop every shard. |
| Flush the log after each save on every recorder. | Writes would wait behind that flush. A recorder whose own shards take no write at all so does not notice. |

**What no server can tell.** A reboot takes the proof with it.

1. s2 dies. At noon the power fails for s0, s1 and the recorders.
2. s2 dies. At noon the disks of s0, s1 and the recorders are copied. The pair saves more writes, and the power fails. The copies are put back.

Every disk has the same bytes in both, and no memory is left. The first is a power cut beside one server that was down, and must serve. The same holds if one of the recorders is [the newcomer of a move](a-newcomer-leaves-itself-out-of-the-recorders.md), and goes back with a stayer: the first history is then a power cut within the move. It takes three bad disks, and one more for each further recorder that was running.
Both histories leave etcd out. One that has not gone back could hold a record that tells them apart, so there this is no proof.

**Tests.** `a_recorder_that_knows_its_disk_to_be_old_vouches_for_no_old_pair`. `a_recorder_that_reboots_on_an_old_disk_vouches_for_no_old_pair` is expected to fail.

**Cost.** One more flush a round on a recorder without replicas.
