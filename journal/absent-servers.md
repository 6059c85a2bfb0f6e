# Starting without every server

The rule here [gave old values](bugs/the-only-witness-is-passed-over.md). Under 20 servers, one whose machine has rebooted no longer speaks for the absent, and no recorder is passed over. [A later entry](dead-machines.md) has the rules for larger clusters, and for a shard with a dead replica. The rest still holds.

## The problem

Three former servers of a shard, with old disks and an old map, look like that shard after a power cut. Since etcd can be restored too, `67ca83f` had each start wait for every active server, any of which might know better.
With one server absent, none of the others became ready, at 10, 30 and 100 servers. If 0.3% of machines fail to boot, 95% of the power cuts of 1,000 servers need an operator. Every start also called every server.

No rule can do without a server and lose nothing at all. If every server that answers is as it was before a move, the start cannot be told from one before the move, which must go on.
So the aim was to use the evidence of *every* server that answers, and to make sure that nearly all of them have it.

## The options

Only the last was built. The others were ruled out by argument or in the model.

| option | why not |
|---|---|
| Believe etcd once it confirms the map. | A restored etcd confirms the old map. `BelievesEtcd` fails with five servers. |
| Do without one server, since a shard needs two new ones to go on. | It does not help with ten absent. It also fails if the second was added after the old map was made: `NeedsNoOutsider` with four servers, and `MovesAtOnce` with six. |
| Have the stewards record each move before it commits, and ask two of the three. | The stewards are the first servers of the map, so in a small cluster they are the very ones with old disks. Draining three dead stewards passes the duty on, and the old map then names three that have sound disks and know nothing. Two machines would decide what the whole fleet decided before. |
| Give each shard a fixed set of outside servers that record its moves. | Those sets change with the fleet, so they need a protocol for that, and a second record. |
| **Use the copy of the map that every server already saves.** | Chosen. It needs one empty file and no new record. |

## The rule

Let *k* be a tenth of the active servers that hold replicas, and at least 1. Repair already stops at that fraction, so the first part seldom holds a repair up.

1. A steward asks for a shard's next move only once all but *k* servers have saved a map that records its last. Servers report a digest of the rosters, moves and epochs that they have saved.
2. A shard starts once all but *k* servers outside it have answered with a complete copy, and at least one has. If its map shows a move, the newcomer must answer.
3. A copy becomes complete when every active server has reported the same digest. It stops being so before a map that sets a shard back replaces it.

Of the 997 servers outside a shard in a fleet of 1,000, up to 100 may have missed a move and 100 be absent. All the other 797 must have old disks, or have been drained while they were down, before a former replica answers.

The third part is what makes an upgrade safe: `67ca83f` did not wait for saved maps, and its folders have no mark. It also covers a restored etcd that passes the servers' version by other changes. Every server that does not hold the moved shard takes such a map, and forgets the move.

## Wrong guesses

- **Versions as evidence.** The first design compared the maps' versions. A restored etcd reuses them, so it compares digests.
- **Half of the servers.** The first design waited for half to save a move. With six servers, of which one is added, that half need not include any that a start hears.
- **A digest of the map is enough to agree.** The model refuted that in 15 steps. A server whose replica had made a move, and whose map was set back to the request for it, let the others mark their copies complete. A server now reports no digest while a replica is ahead of its map (`AgreesDespiteReplica`).
  That also removed the need for a start to call its peers itself.
- **Losing a request for a move makes a copy incomplete.** An earlier counterexample suggested so. With the fix above the model found it needless, so only rosters and epochs count.
- **The model's first property** was broken by runs in which every disk had forgotten a move before etcd told one again. Waiting for every server fails there too, so those runs are now left out.

## The model

It refutes passing over any number of servers on the word of one. With more witnesses than may have missed a move, it found no need for the bound on absences among seven servers. The code keeps that bound.

`lab/model/tests/power_cut_model` has one shard, two or three moves, and other servers in groups that act as one, with the real thresholds. Any server may take any map that ever existed, or lose its disk.
In every state it tries every set of absent servers. It checks 4, 5, 6, 7, 20, 30 and 1,000 servers, some of them growing or upgraded, in searches of up to 404,000 states. Ten weaker rules each fail. It takes 11 s on a busy machine.
A first version with one more group, and more kinds of old disk, had 4.8 million states and took over two minutes.

It leaves out epochs, a steward's relay, and servers that are drained, and a copy becomes complete in one step. It is a bounded check of the rule, not of the code.

## The calls

A start with more than 16 servers to hear asks the three stewards. Each calls every server about twice a second while anybody asks, and returns their ids, grouped by digest: about 5 bytes a server.
Rounds are numbered, so an asker takes only one that began after it did. It calls the servers with another digest itself, and the stewards and their deputy, whose records say more than their maps.
Without any steward it calls 16 servers a round, so 1,000 would take about 30 s (calculated).

## Measurements

These are single runs of real processes with etcd, from the development profile, with ten nearly empty shards a server and data folders in memory. Other work kept the 32 CPUs at a load of 60 to 140. 1,000 servers were not run.

| servers | 10 | 30 | 60 | 100 |
|---|---|---|---|---|
| all boot: seconds until all are ready | 2.4 | 2.7 | 3.1 | 3.9 |
| calls of the median server | 18 | 14 | 13 | 24 |
| calls of the busiest | 18 | 102 | 252 | 413 |

| servers, and how many are absent, with a steward among them | 6, 1 | 30, 1 | 100, 1 | 100, 10 |
|---|---|---|---|---|
| shards that have all their replicas | 50 of 60 | 270 of 300 | 970 of 1,000 | 730 of 1,000 |
| seconds until all of those serve | 5.6 | 5.7 | 6.9 | 8.8 |

Of 200 keys that were saved before each cut, none was wrong or missing afterwards. Reads of 2% to 23% failed, about the share of shards that lacked a replica.

With four caches, and 10 of 100 absent, all whole shards served after 10.1 s. An earlier attempt at that, under a load of about 270, could not found its cluster within 90 s.

With 30 servers, two of a shard's were drained. Its three former servers then got their old folders, etcd was restored, the stewards' records were deleted, and both newcomers stayed off. No former replica became ready in 12 s.
Another 30 were founded by `67ca83f`, which also drained one. Upgraded, with one absent, none was ready in 9 s. Once that one had started, all 30 copies were complete, and the next power cut did without it.

## What is left

A shard with a replica on an absent server still waits for it, since its other two disks are unproved. With 1% absent that is 3% of the shards. They have no leader, so the server is not repaired by itself either. No rule can mend that: one of the two may be an old copy, and the absent server the only other to have had its last writes.
`oncue shard trust` still needs an answer from every active server, so the absent must be drained first.

## In short

A server speaks for the absent only if its saved map is *complete*: it has once heard every active server agree, and the map has not been set back since.
So the first start after an upgrade from `67ca83f` waits for every active server, and so does a cluster of four.

Former servers are misled only if every server that answers knows nothing of the moves. In a cluster of five, that is one more server. From 20 up, it is nearly four fifths of them, counting any that were drained while down.
