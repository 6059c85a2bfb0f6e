# The map of a large fleet

## The problem

`67ca83f` kept the map as TOML in one key. With 1,000 servers and four caches that is 1.9 MB, and etcd refuses a request of over 1.5 MiB.
With one cache, each change sent the servers 530 MB, and so did each renewal of their watches, every 30 s. Nothing compacted etcd, so about 3,200 changes filled it.
With four caches a change cost a server 347 ms of CPU and a gateway 177. They parsed the map three times or more, and a server rewrote a slot for each of the fleet's 40,000 shards.

The aim is under 5 KB and 2 ms for each follower, with no ceiling below 10,000 servers. The options below were weighed on paper, and only the chosen ones were built.

## What etcd holds

| option | verdict |
|---|---|
| Compress the one key | It moves the ceiling, and every follower is still sent everything. |
| A key for each shard | etcd allows 128 operations in a transaction, so bootstrapping, or a batch of moves, would not be atomic. |
| Snapshot and changes, with a watch on the prefix | Every follower would be sent every snapshot. |
| The same, with a watch on a head that holds only a version | Each change would cost etcd a read from every follower. |
| **The same, with the last change inside the head** | Chosen. One event brings the whole change. It is written twice, once for those who catch up later. |
| Keep small maps in the one key, as before | An etcd role of `67ca83f` would go on working, until a repair made the map too large. A refusal at the upgrade is the kinder failure. |

**Versions are named by a hash of their contents.** An etcd that is restored can reach a number twice, and a change that is applied to the wrong map would make one that nobody wrote.
So each change names the hashes that it leads from and to. Only writers, and processes that start, compute one. Random names would do for a running follower,
but then a process that starts could not tell that its file is current, and a power cut would have the whole fleet fetch the snapshot.
The rules about old maps see a whole map, as they did before, and were not changed.

**An idle follower must still notice an etcd that has silently been replaced.** It asks in one transaction whether the head's revision and a tag, the hash of the head, are as it knows them.
The revision alone can be reached twice. Comparing the head's value would send the last change back to etcd every 30 s.

**The values are JSON, and gzip above 1 KB.** postcard cannot pass over a new field. Protocol buffers would need a second set of types, which every new field would have to be added to.
A change carries the map without its servers and rows, so new settings need no code. A release that passes over a field would erase it with its next change, so the head says which format it takes to write, as well as to read.
Such a release also leaves the field out of its own files. Once it is upgraded, its copy therefore differs from etcd's at the same version, so store a new field only when every process knows it.

**Conversion is an ordinary write** of a snapshot, which a steward makes at its first check of etcd. Readers never convert, or a new `oncue cluster status` would cut off a fleet that is still running the old release.

## Compaction

etcd compacts all keys or none. Leaving it to the operator is what filled etcd. Compacting every five minutes, as Kubernetes does, takes history from etcd's other users for no need of ours.
So a period ends after 32 MiB of our own writes, and the period before it is then compacted. Names write to etcd too, so a period also ends after a week, if it has 100,000 revisions.

## In memory

Cloning the map took an allocation for each shard. Changing it in place would avoid that only while nobody else holds it, and the stewards, the threads that write files and the polling cores all do.
Handing followers a list of changes would alter `MapSource::follow`, which every user calls.
So the rows are in chunks of 64 that clones share. Each follower keeps the last map that it took, and finds the differences by comparing pointers. That also works when it skips versions.
Persistent vectors from a library lack `Vec`'s methods, which would have broken more programs.

Removing a server renumbers the others in every row. The change only names the server, but a follower copies all the rows. So a row holds its three servers inline.
The list of servers is still a plain `Vec`, so a change costs time in proportion to the servers, and not to the shards.

**A server keeps slots only for the shards that it holds.** For any other it makes a slot from the map when it is asked. Reusing indices would have kept the lookup an array access,
but an input that waited for the engine could then reach another shard's replica. A call now takes one more `ArcSwap` load and a hash lookup, and a write no longer searches a tree of all the fleet's shards.
An index from ids to shards remains, since a write names its shard only by its id.

## Files

Two threads rewrite the map's file and `last.toml`. After each save they rest for twenty times as long as it took, up to a second.
The folder's record of the map's version must never be ahead of `last.toml`, or a restart without etcd would refuse the only map that it has. So the same thread writes both, in that order.
A change that brings or takes a replica still waits for both, since an earlier map would then not fit the folder.

## Measured

`oncue-map-bench --rounds 3`, with 1,000 servers and four caches, on a 32-core AMD EPYC virtual machine. The two programs ran in turn, three times each. Cells are the range of the runs' medians, with the worst single change in brackets.
`67ca83f` needed etcd's limit on requests raised. Its bytes include half of the writer's own reading, so each follower's share is 1.9 MB. Its times include rewriting the files.

| change | bytes | server, ms | gateway, ms |
|---|---|---|---|
| `67ca83f`, any | 2,803,000 | 255–350 (395) | 175–224 (243) |
| a setting | 684–688 | 0.8–1.3 (1.4) | 0.35 (0.4) |
| a server is added | 746–750 | 1.2–1.5 (2.0) | 0.5 (0.6) |
| a move of one of its shards ends | 807–811 | 1.0–1.6 (1.7) | 0.4 (0.5) |
| 64 moves end and 64 start | 2,183–2,200 | 1.2–1.7 (1.8) | 0.8 (0.9) |
| a server is removed | 701–705 | **2.8–4.0 (4.2)** | **1.8–2.4 (2.5)** |
| a replica comes to this server | 741–745 | **15–23 (24)** | 0.4 (0.5) |

Rewriting one file takes 10 to 18 ms. The parts of the design were not timed one by one.

Two kinds of change miss the 2 ms. Removing a server copies 1.3 MB of rows, and reads them up to three times. Indices that never change would end that, but a map's file names servers by their position.
A server that is given a replica writes `last.toml` before it takes that up. Its other replicas have had the change by then.

With a map of 10,000 servers the same changes took 684 to 2,417 bytes, and every copy came out right. That was one round of a development build on a crowded machine, so its times are rough:
4 to 10 ms for a server's ordinary changes, 41 for a removal, and 245 for a replica that comes.

Bootstrapping is the one large change: every shard gets a random nonce, so each follower fetches a snapshot of about 350 KB, once.
The command itself searched every server's replicas for every shard, which at this size is billions of comparisons for each look. It now indexes them.

## Host names

A map that held only names could not be used while DNS is down, so it holds the last address too. If the stewards alone followed the names, a map that is a copy, or is mounted read-only, would never change.
If every process did, 1,000 servers would make half a million look-ups a second. So readers of a file do it for themselves, and the stewards do it for etcd. Neither cost was measured.

## The layout as built, and what grows with the fleet

| key | holds |
|---|---|
| `/oncue/map` | The head. Its first line is JSON, with the map's version. The last change follows that line. |
| `/oncue/map/data/…` | A snapshot of the map in pieces of 256 KiB, and up to 256 recent changes. |

One transaction replaces the head, so a writer that dies leaves the map whole. Servers and clients watch the head, and are sent only what has changed.
One that starts, or has been cut off, fetches the changes that its copy lacks, or the snapshot if it is too far behind. While nothing changes, each asks etcd
every 30 s whether the head is the same, and fetches nothing. After a failure each waits for a random time that grows.

Readers of a file look host names up every two seconds. With etcd, the stewards look up the servers that are silent.

| | grows with |
|---|---|
| a server | its own calls, and its own replicas' heartbeats. Of other shards it has only the map |
| a steward | the number of servers: one small call to each, every second, and four times that during moves. Its records take another call to each every 0.8 s, and about 35 bytes of disk for each shard |
| a server's start | nothing, while a steward answers: it makes about 20 calls. Each steward meanwhile calls every server twice a second more |
| etcd | the number of watchers, times the size of the changes to the map |

[`lab/fleet/scale.py`](../lab/fleet/scale.py) measures a whole fleet of real processes on one machine. On a 32-core AMD EPYC virtual machine, with their clocks [slowed](../lab/fleet/slow-clock.c) eight times,
1,000 servers with four empty caches were started and bootstrapped in 8.4 s of their own time. A change of the map took 0.64 MB from etcd in all. After a power cut that left ten servers off,
99% of the shards that had all their replicas served within 11 s. That is one run, of `scale.py 1000 --caches 4 --threads 1 --pack --steps change,absent`, with the data on tmpfs.
