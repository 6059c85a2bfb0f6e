# Going on without dead machines, and without etcd

## The problem

After a power cut, one server that did not boot [stopped every shard](bugs/one-absent-server-stops-the-fleet.md). If 0.3% of machines fail to boot, that is 95% of the power cuts of 1,000 servers. Draining it ended that wait, but its own shards stayed down, which was a quarter of the keys of twelve servers, until a stand-in was started or each was trusted.
A silent etcd held each start up until every member had timed out, and two reboots stopped a shard for as long as etcd was lost.

## The rules, and what each costs

All but the wait of 300 ms need format 13.

| rule | what it gains | what still waits | what it risks |
|---|---|---|---|
| From 20 servers, one that has rebooted speaks for the absent. A start renames the mark `complete` to `was-complete`. | With 1 of 24 servers off, 42 of 48 shards serve, where none did. | More than a tenth absent, counting new disks. Under 20 servers, any one. | The map and most disks are old. |
| A recovery election does without fewer recorders than make a warrant, if the others have recorded the shard under the same recorders and roster. | With 10 of 1,000 off, a shard lacks its recorders in 0.0014% of cuts, and not 5.9% (calculated). | A cut within a round and a save of a change of recorders or of a move, which is 1 to 8 s. Draining only some of the absent recorders. | Two bad disks, and old disks on the recorders that answer. |
| A server that is silent when it is drained or replaced is written off, and counts as an empty stand-in. | All 36 shards of twelve servers serve after one command, and the replicas move. | Two dead in one shard. Another disk that is known to be bad. A stayer that dies in the last step of a move. | One more bad disk, if no recorder notices it. |
| A server with a kept map waits 300 ms for etcd. | Beside a dead server and a silent etcd, a crash stopped writes for 0.6 s. | A first start, and one whose copy has another machine's address. | A second start, if etcd has a new address for it. |
| From four servers, an outsider that has read etcd and run ever since confirms the map for a recovery election. | Two of twelve servers reboot with etcd lost, and all 36 shards serve. | A power cut of all, or a fleet whose servers have all restarted since etcd went. Moves, write-offs and volatile shards still need etcd. | That outsider and every server that answers were cut off and drained as dead. |

The figures of real processes are single runs of the development profile on a busy machine. No write gains a step. A recorder of a large cluster saves about 11 bytes more for each shard.

## Options for a dead server's shards

| option | verdict |
|---|---|
| Have a steward run `trust` on the longer log. | No. It begins an epoch, which gives up the promises to clients, passes over the recorders, and copies the whole shard. |
| Have another server run an empty replica in the dead one's name. | No. Links and rosters go by server, so each would need a second address. |
| Let two replicas elect whenever the third is draining. | No. A power cut during an ordinary drain, with one slow boot and one old disk, would lose a write. That is one bad disk, which is promised. |
| Write a server off when repair gives it up. | No. A timer cannot tell dead from cut off. |
| A flag on `drain`. | No. The command has only one sensible meaning for a silent server, and the manual already made it the operator's word that the machine is off. |
| **Mark it in the map, if it is silent when the operator drains it.** | Chosen. The replica's change is one list of the peers that it waits for. |

## Wrong guesses

- **Any record will do.** The rule was first "all but *m* recorders have answered with a record of the shard, so one of those gave the last warrant". The model refutes that in seven steps: the last warrant may have come from other recorders, or from one alone while there were 19 servers, and a record is never dropped. So a recorder now saves which shards it has recorded since the recorders last changed, and for which roster.
- **That closes it.** It does not for a pair that takes warrants by an old map, nor for a recorder that misses a change and its undoing. The servers that answer are then as they would be had the pair stopped. Both are in the model, and among the promises' risks.
- **The second mark can be made at any reboot.** The last release would set the map back and leave that file. So a folder of format 12 loses its mark as before.
- **The answering server can decide whether it speaks.** Its map may be of a large cluster while the asker's is of a small one. It now says which mark it has, and the asker decides.
- **A written-off server matters only for the election.** The model was first allowed a bad disk straight after that. In 14 steps the written-off server, which still ran, led the same term under a new roster. So it counts as the one bad disk until it has been admitted again or has left, as the original of a stand-in does.
- **A write-off is as good as a stand-in.** A stand-in also acknowledges. If a stayer died with the new roster in the log and not committed, the others won election after election and committed nothing, while their status said that they were catching up. The first 400 seeds missed that, and a longer run found it four times. Such a shard now [asks for the dead server](bugs/a-write-off-does-not-end-a-moves-last-step.md).
- **The replica's change is one list.** Two more rules had relied on the third replica: a recovery election [asked for no warrant](bugs/a-pair-recovers-without-a-warrant.md), and a start [waited for the peer that its disk named](bugs/a-write-off-can-leave-a-move-stuck.md).
- **A write-off lets the recorders catch up.** It did only while no replica was [ahead of the map](bugs/an-unrecorded-move-keeps-a-dead-servers-shards-down.md).
- **Without etcd, all the servers together are as good as a map file.** They are in the model, where etcd may be restored at any time. But a sound etcd does stop a whole set of former servers with old disks, and that would have been given up whenever it was two seconds late.

## A planned reboot beside a dead server

The idea was for a clean stop to leave its proof with the peer, good for one start. It was not built, since no such rule is as safe as waiting. Take two histories:

1. s2 dies. s1 stops cleanly, leaves its proof with s0, and boots.
2. The same, but an image of s0 and a copy of s1's disk are taken while s1 is off. s2 was only cut off, and returns, and the shard saves writes. Then s2 dies, s0 is restored from its image, and s1 boots on the copy.

s0 and s1 have the same bytes in both, and the proof is unused in both. Today they wait in both. A rule that goes on in the first gives old values in the second, unless a recorder has those writes, and a record lags. That takes two bad disks, so a later release may accept it. This argument was not modelled. One drain now ends that wait.

## Tests

| search | result |
|---|---|
| `power_cut_model`, for the second mark | Up to 19 servers, also ones that grow to 20, are safe with any number of old disks. 20 are safe with 12 besides the former three and fail with 13, and 1,000 with 796 and 797. Those two searches have 4.9 million states each. |
| `power_cut_model`, for the recorders | Four outsiders and four panels, of which one stands for 19 servers or the last release. Five weaker rules fail. |
| `restart_model`, with write-offs of any machine, the newcomer too | Five searches of 1.2 to 6.5 million states, in which the written-off machine runs on. One bad disk more fails in five steps. It has no confirmations of starts. |
| `any_mix_with_write_offs_breaks_no_promise_and_a_dead_server_stops_nothing` | No promise broke in 6,400 seeds. Six of them ended with a stayer dead in a move's last step, and with a wait that the search did not expect. In two of those the status blamed the roll call, since the dead peer had answered the start too early to count. It now names that peer. |

The combined search has no roll call, and at most one bad disk, so the first two rules are checked only by the models, by tests of `Roll`, and on 24 real servers. The two rules about etcd are in no model.
