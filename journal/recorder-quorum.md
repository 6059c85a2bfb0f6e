# Warrants from a quorum of recorders

## The problem

[Warrants](warrants.md) came from any one of the third replica, a recorder and etcd, and only with the map in etcd. Six known issues could lose a write through the guards outside a shard, and three of them through etcd: a full one recorded nothing while it still gave warrants, a restored one warranted an overruled pair, and a process could miss a move to another. With a map file, a pair that was cut off served on for ever.

## Options

| option | verdict |
|---|---|
| A register that records each write's position, or each spell in which a pair runs alone. | No. A register permits as well as stops, so an old copy of one loses writes. One for each write would also send a steward 56,000 to 180,000 positions a second. |
| A pact between the two that remain, so that one may reboot. | Not built. It mends availability only, and its first three drafts were refuted. |
| More guards on etcd. | No. Each guessed whether etcd was sound, and each had a corner. |
| Warrants only from both peers or from recorders, from four servers. | Chosen. Commits and elections are as they were, and a write gains no step. |

## The rules, and what each costs

They hold once the map has format 13 and four servers in the state `active`, or one that only records.

| rule | what it mends | a sound shard now stops when |
|---|---|---|
| etcd gives no warrant, and a map file needs them too. | A full, restored or moved etcd. An overruled pair with a file. | It has lost a replica and all its recorders. Among four servers that is any two, for every shard. Among five it is three servers, and from six it is four. Before, etcd had to be down too, and with a file it never stopped. |
| The six recorders are spread over the domains, and each records every shard. | A list of servers by rack put four of the six in the first rack. | Never. Each deputy calls every server once in 0.8 s, where it called seven. That CPU time was not measured. |
| From 20 servers, half of a shard's recorders, rounded up. | It lets a recovery election [do without the others](dead-machines.md). | It has lost a replica, and 4 of 6, 3 of 5, 3 of 4 or 2 of 3 recorders. One rack of three or more never does that. One of two racks can. |
| A recorder must have heard the asker within 2 s, and have an answer of the last 12 s on its disk. | Warrants from a recorder that records nothing. | Its recorders' disks are full or hang, for 12 s and then the 3 s of a warrant. A recorder that restarts gives none for about a second. |
| A third whose disk is full or hangs gives none while it misses writes. | The full etcd's bug again, with no etcd in it. | That disk's fault meets the loss of the recorders. |
| A recorder must catch up after a reboot, and etcd's map does not count. | One old or empty disk, beside an old file or a restored etcd. | Each of its recorders has rebooted, or is new, since its third died. Draining the dead server ends that. |
| `trust` hands the epoch to every active server, and waits for their disks and then 4.2 s. | A pair with any map, whoever its recorders are. | Never. But with a file each `trust` takes 4.2 s more, and one full disk anywhere holds it up until that server is drained. |

A recorder that holds no data gives three servers all this, and these costs: it is one of the four of which any two stop every shard.

## Wrong guesses

The rules were first argued, and then built while another model put them in `lab/model/tests/warrant_model` and read the code. Each of these looked sound, and was not.

- **`trust` tells the recorders, by the old choice and the new.** The choice changes with every server that is added or drained, and a pair's map can be of any age. Telling every active server is safer and less code, and `trust` needed an answer from each anyway. The newcomer of a cancelled move is told too, since to the pair it may be a peer.
- **A recorder's old conditions can stay.** With a file a recorder was never unsure, so one empty disk with the machine's own old file warranted the pair.
- **A recorder is sure once it has caught up.** A map that was set back then took the epoch away again. It is now sure only while it knows the epoch that it knew then.
- **Only active members need agree.** The trusted replica may be on a server that is draining.
- **Any recorder that is sure can make another so.** The overruled pair's own servers are recorders, and nobody hands them the epoch. The simulation missed this, since its recorders hold no shard.
- **Once all have saved the epoch, 4.2 s are enough.** One could lose its disk meanwhile, and catch up with one that had not been told. `trust` now asks all again after the wait.
- **No record has been unsaved for 10 s.** That clock began again at each restart. The rule now asks for something that is on the disk, and is from this life of the process.
- **An answer from a replica that is not ready is as good as a record.** It reported no entry. One that lacks only its warrant now does.
- **Four servers are four that take shards.** An operator who adds a fourth because one of three has died would have stopped every shard. So a server counts only once it is filled, it stays `filling` while another is silent, and a recorder is refused then.
- **A recorder without data is just a fourth server.** Repair gave up one of the other three after five minutes, although its shards had nowhere to go. That left three active servers, and a model that tested this on real processes then lost writes to an overruled pair. Such a recorder is now enough by itself, and [a repair lowers no count](bugs/repair-takes-four-servers-down-to-three.md).
- **An heir can take over as a recorder.** Beside a dead server it cannot catch up, so replacing a live server stopped 2 of 8 shards among four, and all 8 for a recorder without data. The command now refuses. To learn from the replaced server would be unsafe, since `trust` does not wait for that one.
- **200 ms are enough for a recorder's call.** One that was 110 ms away gave no warrant for 30 shards, and nothing said so until a server died. These calls now have 750 ms, and a round of questions no longer waits for the last.

## What was weighed and left

- **To count recorders for each shard,** so that one which has any outsider needs warrants. `replace` beside a dead server would then stop three servers until the heir had started.
- **To take no warrant from a third that is merely catching up.** Its leader would stop, and it could then never be filled. Its disk works, so it saves how far the shard has come.
- **To check a recorder's rounds for each shard,** and not for each server. They differ only if its map is two moves behind.
- **A new state for a server without data.** The last release cannot read a map with an unknown state, even as a client, and it passes over an unknown field.

Little could be deleted. Three servers, and a cluster that is not yet upgraded, still need etcd's warrants, its seals and its checks of a refill.

## What stays

A pair goes by its own map, so one that has fewer than four active servers, or format 12, keeps the old rules. A pair that is cut off together with its recorders serves on if those are drained, replaced or given stand-ins to get past `trust`. A model that tested this on real processes lost writes by following the manual, which advised stand-ins. The manual and the command now say to make sure that those machines are off. So may one whose recorder and trusted replica have both lost their disks.

## Tests

`any_mix_beside_recorders_stops_an_overruled_pair_and_no_sound_one` runs the combined search beside eight outsiders that use the product's `Vouching`. Their maps differ on the recorders and on the upgrade, and they lose racks, disks and links. Each seed ends by overruling a pair, or by killing a replica and a rack.

Its first version was clean for 4,000 seeds, and also passed with a recorder that was always sure: some other recorder had told the pair by then. Now the pair is mostly cut off while `trust` runs, and first reaches recorders that have gone back.

| the search, with | seeds that fail |
|---|---|
| the rules as built | none of 4,400 |
| a recorder that is always sure | 66 of 400 |
| no epoch handed out (first version) | 135 of 400 |
| the newcomer of a move not told | 1 of 400 |

Its rounds, its choice of recorders and its `trust` are the simulation's own, and its recorders hold no shard. It does not check how far the record lags. The model and real processes cover those.
