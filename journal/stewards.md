# Who moves shards, and how they know that a server is gone

**Problem.** Something must turn "drain s2", or a server's silence, into moves, and see them through although anything may
die. No machine's work may grow with the fleet's calls, and calls must not need etcd.

**Who.** These were weighed by reasoning, not measured.

| | against it |
|---|---|
| the `oncue cluster` command | A closed laptop leaves a move half done, and nobody repairs at night. |
| a controller, elected through etcd | One more thing to deploy, and nothing for a map in a file. |
| every server | N² status calls. |
| three of the servers, with no election | Each does the same survey, and they sometimes race to write. |

We chose the last. A step is a pure function of the map and a survey (`steward/plan.rs`), written by compare-and-swap. It
keeps no state but how long things have been so, by its own clock, so a new steward waits longer and never less. A race or a
wrong step is harmless, because [the shard decides](moves.md).

At first the stewards were simply the first three servers with replicas. But those keep their replicas until a steward moves
them, so if all three died, nothing could ever move again. A server that is drained now passes the duty on at once.

**Gone.** A lease in etcd would make etcd's outage look like the death of every server. So a server is gone when the steward
has not heard it for the whole wait, and the leaders of its shards, who hear it in their heartbeats, all miss it too. A
steward that is cut off hears no leader, and so does nothing. Beyond a tenth of the fleet, nobody is given up.

**etcd.** One key needs a get, a swap and a watch, through [a library](etcd-client.md).
The map is one value, 18 kB for 250 servers, so that a change is one atomic write. Each change sends all of it to every watcher.

**250 servers.** One machine of 32 cores, loopback, two sleeping threads a server, and nothing else running:

    oncue up --servers 250 --etcd --benchmarks --dir DIR
    oncue bench workloads/demo.toml --on cluster --cluster DIR/cluster.json --scale-keys 0.002 --scale X

It was ready in 1.0 s and in 0.7 s, with 19 MiB a server. Each row is one run, of 5 or 6 s. A page is 300 calls, and no
answer was wrong. CPU is in percent of one core, over 2 or 3 s.

| X | builders | pages a second | calls answered | within 2 ms | page p50, p99 in ms | median server | stewards | etcd |
|---|---|---|---|---|---|---|---|---|
| idle | | | | | | 1.3 | 2.0 to 2.5 | 0.7 |
| 0.01 | 1 | 77 | all 115,800 | 85% | 2.6, 6.5 | 1.6 | 2.0 to 2.9 | 1.0 |
| 0.04 | 1 | 314 | 565,499 of 565,500 | 71% | 3.5, 11.1 | 2.7 | 3.8 to 4.4 | 1.0 |
| 0.08 | 4 | 621 | 931,192 of 931,200 | 81 to 84% | 2.7, 7.3 to 9.2 | 3.3 | 4.1 to 5.9 | 0.6 |
| 0.16 | 1 | 1,216 | 27% | 0.4% | | 3.7 | 4.3 to 5.8 | 0.5 |

etcd's work is flat. The stewards are about one point above the median when idle, and one to three under load, where the
busiest other server is as high (5.5). In a fault test, etcd got 4 messages beside 20,000 calls.

The SLO is missed at every rate, even the lowest. We did not take that apart. The likely cause is that each call wakes a
sleeping process, which a fleet's polling cores do not pay for. In the last row the servers are nearly idle, which points at the
one builder. So this shows that 250 servers form, stay up and answer rightly, and says nothing of capacity.

## Batches, and twelve peers

**Problem.** Two replicas moved to a server at a time, and 64 in all, and each of three stewards wrote a version whenever a move had settled. Repairing a tenth of 100 servers took 52 versions, and adding a tenth was half done after 140.
Each replica went to the lightest server of all, so that repair took every server from 4 peers to 14.8. A fleet drifted towards 58, where losing 1% of the servers stops some shard 93 times in 100, against 17 on the ring.

**Moves are limited by bytes.** A replica counts for its size, between 4 and 64 MiB, so large ones move as before and empty ones 32 to a server. While any are under way a steward leaves the map alone for a second after it has seen it change.
It also drops a step that it planned on an older map, where it used to plan again: another steward has most likely just taken that step.

**Peers.** We considered fixed groups of 13 servers. They bound the peers for good, but existing maps are rings, and a full group has 22 triples for each server, where the ring has one. So placement stays greedy, and weighs the new pairs that a move makes.
The figures are of the plan against a make-believe fleet of 300 servers with 120 replicas each. A tenth was drained and a tenth added, ten times over.

| | most peers after one round | after any | replicas a server, after the last |
|---|---|---|---|
| a new server takes first from those over their fair share, and then minds the peers | 17 | 19 | 118 to 129 |
| it minds the peers first, among the servers that have nine tenths of their share | 12 | 12 | 108 to 142 |

With 100 servers, in rounds of five, the second still gave a server a thirteenth peer. Preferring the replicas whose other servers have the fewest peers ended that, and left 108 to 137.
Counts within a tenth of the fair share are taken as equal. Otherwise each replica goes to another server, and a newcomer has twelve peers after six of them.

**What failed.** Sorting the leaving replicas by their servers, so that they would be placed together, gained nothing and left a small cluster less even. A newcomer that found every shard already moving in the same step took itself for full, and stayed empty. A test on real processes found that.

**Cost.** A step on 1,000 servers looked up names for each pair of a replica and a server, and a newcomer sorted all 120,000 replicas for each move. A step now works on arrays, and on groups of replicas that differ only in their shard, and it does nothing while no server is to be filled or emptied.
It is still linear in the servers for each move.

On 50 real servers with four caches, on a machine that other work kept full, a tenth was repaired in 23 s and 11 versions, and added in 20 s and 11 versions (`lab/fleet/scale.py`, one run).

## The finer rules as built

**Peers.** A shard stops when two of its servers fail together, so each server should share shards with few others. A new map gives it four, and moves keep it to twelve.
That costs some balance: expect servers to hold from nine tenths to six fifths of their fair share. A server gets a thirteenth peer only if a replica has no other place with under nine tenths of its memory used, or if a new server would otherwise stay short.

Of the servers that suit a replica, it goes to the one that is then least full, in tenths of its limit. A newcomer that could not be filled is the last choice for five minutes. A move's ten seconds do not run while it waits for a replica that stays and is away.

Repair also gives up a server that answers but stays unready, or keeps crashing before it is ready. The wait starts again whenever one of its unready replicas
gets further than it has been, in the log or in a snapshot. A replica whose shard would not work without it may only be waiting for its peers, and does not count.
A server that was given up is filled again once it answers, its disk has room, and whatever replicas it still has are ready.

A server whose `can-stop` has passed for 30 s, and that has not stopped, fails it for up to 15 s, so that the others get a turn.

At most two large replicas move to one server at a time, and 64 in all, or one for every four servers if that is more.
A replica of under 64 MiB counts for less, down to a sixteenth.

Until the shard commits it, a move rolls back if its target is drained or makes no progress for ten seconds, or if a dead replica needs repair. Afterwards it finishes, through any restarts.
