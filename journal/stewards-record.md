# Somebody outside a shard remembers how far it got

[Five holes](bugs/the-stewards-record-has-holes.md) in this design were found and closed later.

**Problem.** Two restored images of memory, two old disks, a replaced pair and an overruled pair [all gave wrong answers](bugs/only-a-shards-own-replicas-remember-it.md) while the third replica was away or knew no better.
Three replicas [cannot close that](restored-images.md#what-no-replica-can-tell) by themselves. But a fleet has other servers.

## Options

Only the last was built. The others were given up on the reasons here, so they have no figures.

| option | why not |
|---|---|
| A pair serves only under a lease from etcd or a fourth server. | It would also bound a pair that nobody reaches. But one dead replica and one dead outsider would stop a sound shard. |
| The stewards read positions from the status reports that they already collect. | A steward would overwrite its record with a fork's position before anybody had held that fork against it. Those reports are also collected only where shards can move, and only in programs that start a steward. |
| A leader judges a record after a round of heartbeats, as for a linearizable read. | It was meant to tell a deposed leader from a pair that has gone back. That turned out to be needless; see the rule. |
| Each shard is recorded by a few servers that its id picks. | No server's work would grow with the fleet, which is worth having beyond about 10,000 servers. But recorders would change with every change of the servers, and forget each time. |
| **Each steward shows every server its records, and takes the positions that continue them in the answer.** | |

## The rule

A replica whose log ends before a recorded entry does not lead or campaign. In a sound shard Raft would never elect it, and a leader in that state has been deposed already.
So the rule takes nothing from a sound shard, and nobody has to decide whether a short log is late or lost. If every log is short, the shard has stopped by itself.
It stops before any election, so no log is touched, and putting one disk back is enough.

A replica that has applied another entry there stops as if it had met the other log. A record is a committed entry, so two logs have then saved different writes.

A replica that lacks a recorded entry puts the record on its messages. That took the place of checks on votes and on heartbeats: a candidate hears of it before it counts the vote.

A sound replica is checked against its published view, in the handler. The engine hears only of records that the view lacks.

**Receipts.** A log remembers each of its last 32,768 entries, and before that one in 1,024. A busy shard writes that many between two calls, and a steward may be away for longer.
A record from just after a fork then passes. So a server numbers its reports and remembers their digests, and the steward hands the last receipt back.
A process that never made that report is a restored image, and there a record that cannot be checked exactly stops the replica. No sound process can meet that condition, which is what [a step of the clock](bugs/a-clock-step-refuses-sound-clients.md) lacked.
Keeping a hash for each quarter second of log time was weighed instead. It changes the replicated state, and still misses a fork within the same quarter second.

## Wrong guesses

- **That a steward may record its own shards.** It may be one of a replaced pair, and would then stop the true third replica, which the rule about admissions lets go on. So it leaves those to the deputy, and three servers record nothing. This was found by reasoning.
- **That any committed entry of the epoch may be held against any replica.** Former servers that had made a second shard recorded each other while they were given the maps of the moves. That record stopped the true shard in 8 of 12 runs of `a_second_shards_copy_outlives_every_scrub`.
  A record now has its roster's version, and one of an earlier roster judges nobody.
- **That a follower can tell when all lack the entry.** A fresh record can overtake the leader's append, and the follower would refuse reads for an instant and flush for nothing. A review found that. A follower now leaves it to its leader.
- **That the record would replace pins, offers and doubts.** Those are all that a cluster of three has, so they stay.

## Checks

**The model** has a steward that may call any replica at any moment. With one bad disk it stops nobody who has what was committed: through a restart (0.6 million states), a move (4.1 million with an election) and a forced epoch (0.2 million).
With two old disks and one entry, no replica that asked answers or elects a leader without the recorded entry (0.8 million). A forked pair stops when it is shown the record (35,000). Seven weaker rules each fail, in 3 to 12 steps.
The promise first spoke only of answers, and a search of two minutes then found no fault in letting short logs lead: such a leader stops as soon as it has written over the entry. The harm is that it has forked the third's log by then, so the promise now covers the election.
As in the code, only a move that a replica has applied voids a record. One search begins just after a move, with two old disks (4.0 million states), and refutes the rule that a map is enough in 7 steps. Begun before the move, it had not ended after 90 s.
The recorders themselves, with their absences and lost disks, are in `power_cut_model`, which refutes six weaker rules for them.
With two entries, the search of two old disks had found nothing when it was stopped after about seven minutes. The model has no receipts and no second shard of former servers. The simulation has both.

**The simulation** runs its random faults, moves and forced epochs beside three stewards that call every 3, 800 and 4,900 ms.

**On real processes**, a pair was frozen while copies of its disks went on elsewhere. It had stopped 0.96 s after it woke, in the one run that was timed. No real hypervisor was used.

## Cost

These are counted from the encoding, for 1,000 servers with 120 replicas each, and were not measured on such a fleet.

| | |
|---|---|
| a server | three calls every 0.8 s, of about 8 KB with an answer of 4 KB, whatever the size of the fleet |
| a steward | 1,250 such calls a second, evenly spaced: about 10 MB/s out and 5 MB/s in |
| a steward's disk | 1.4 MB, written whole at no more than 256 KB/s, and not at all while no shard changes |

A steward's traffic grows with the fleet, as that of its surveys does. At ten times that size, both would have to be divided among more servers.

## What is left

A pair that no recorder reaches goes on. So does one that lost only what came after the last record. A new steward knows nothing from before its first round, and a record from before a shard's last move is void.

## The record as built

Every 0.8 s a recorder shows each server its records. It moves a record on only to the last entry of a ready replica whose log has the recorded one. A server that starts asks the recorders too.

| a replica finds that | it then |
|---|---|
| its log ends before the recorded entry | neither leads nor campaigns, and catches up if it can. If no running replica has the entry, the shard stops until one that has it is back, or an operator trusts one. |
| it has applied another entry in that place | stops, and keeps its log for an operator to choose. |
| it has no hash left for that entry, and the recorder holds a report that this process never made | stops in the same way, since it is a restored image of its memory. |
| the record is of a later epoch | takes no part until it can join that epoch. |
| the record is of an earlier epoch or roster, or of another founding | ignores it. |

A record lags by up to a second. A recorder saves its records in the file `records`, after each round in a small cluster and every six seconds with 40,000 shards, so it may lag by that much more after a crash.
A pair that loses only what came after the record is not noticed in this way. A recorder that loses the file starts again from what the shards say.
