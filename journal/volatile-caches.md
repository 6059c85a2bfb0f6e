# Volatile caches and quotas

## The problem

Tried in memcached's place, a full cluster said `busy` for ever, and one full cache blocked the writes of another. Data that could be recomputed still cost flushes, and two lost disks still needed an operator.
The restart rules are the most delicate code in the store, so the aim was to add a class of cache without changing any of them.

## Who begins a shard again

A volatile replica starts with an empty disk every time, which the rules already handle while the other two are well. The question was what to do when they are not. Only the last option was built.

| option | verdict |
|---|---|
| Trust the survivor | It may lack a delete that the other two acknowledged. |
| A new log in the same epoch | Clients' positions go backwards, and they are refused for good. |
| A steward takes an epoch from the map, as `found --force` does | It needs a map that can be written. A file that is copied to each machine, or mounted read-only, is the usual way to run a cache. Programs that link the server in have no steward. |
| Clients treat any other epoch as the later one | A late answer from the old epoch could replace a position in the new one, and the fix would be on every read's path. |
| All three replicas agree on an epoch | One dead server and one restart would stop the shard, where a durable one goes on by its proof. |
| **Any majority makes up the next epoch** | Chosen. |

Safety does not rest on the numbers. An epoch serves only while two processes have been in it since they started, so at most one does, and a stopped one never serves again.
The numbers matter to clients, which refuse a lower one and cannot tell two equal ones apart. So:

- A replica saves the latest epoch and roster that it has heard of, and nothing else. That is one flush for each renewal or move.
- Each rank uses its own numbers, since two replicas may act at once.
- Disks may be lost too, as with every restart of a container that has no volume. So the first renewal after the map's epoch skips up to 8,192 numbers, and a write that names a later epoch causes another renewal. Only an epoch that a server named to the client counts, so a forged token does nothing.

**A retry must not cross epochs,** or it could bring back a value that another client had since deleted. The first plan was to bind each request to an epoch in the client. But requests already expire by log time, so each epoch's log time simply begins eight years after the last one's. The client did not change.

**A restart forgets a move that was in the log.** The leaver and that replica could then renew, while the other stayer went on with the newcomer. So a leaver does not count, and a replica helps only once it has read the map where it lives.

The plan also had a wait of 900 ms for the old epoch's readers. It seemed needless: a client that has seen the new epoch is refused by the old one, and any other may be that stale anyway. That is [wrong once a disk is lost](bugs/a-lower-epoch-serves-beside-a-forgotten-one.md), so a process now waits a second before its first vote.

## Eviction

Victims go through the log, since `add`, `cas` and `incr` must agree on all replicas. Queues such as S3-FIFO's would cost 8 to 16 bytes a key, and could not be shared by the table's versions.
So a hand samples the trie in the order of its hashes, and a key's version stands for its age. One byte in each key says in which period it turns cold.
A counter that the hand lowers was the first idea. Only the leader has a hand, so a follower's counters would stay full, and it would never report those keys again.

The table has hit ratios with room for 20,000 of a million keys, in `state/eviction.rs`. Segmented LRU protects 40%, as memcached does. All have the same number of keys, so it leaves out that ours are smaller.

| traffic | LRU | segmented LRU | 1/8 cold | 1/4 | **1/3** | 1/2 |
|---|---|---|---|---|---|---|
| Zipf 0.99 | 62.3 | 65.7 | 67.8 | 67.7 | **67.5** | 66.7 |
| Zipf 0.7 | 16.8 | 22.3 | 24.3 | 24.2 | **24.1** | 23.5 |
| Zipf 1.2 | 90.1 | 90.9 | 91.2 | 91.2 | **91.2** | 91.1 |
| 0.99, and a fifth is scans | 49.8 | 53.8 | 55.3 | 55.2 | **55.1** | 54.4 |
| 0.7, the same | 13.3 | 18.3 | 19.5 | 19.4 | **19.4** | 18.9 |
| every key changes, six times | 60.9 | 61.3 | 56.6 | 58.3 | **59.1** | 60.2 |
| the newest are read most | 55.2 | 57.8 | 59.5 | 59.2 | **58.8** | 57.9 |

It loses where all keys change at once. The guess was that cooling faster would mend that, but four times the rate gained 0.4 points. New keys need room to be read twice, so only the cold share helps.
A warmth of up to 2, 7 or 15 in place of 3, or evicting a quarter of the cold keys in place of half, moved no row by more than 0.8 points.

## Beside memcached

`lab/peers/hit_ratio.py ONCUE MIB`, with a development build on a 32-core EPYC VM, one run each. Each cell is the hit ratio, and how many MiB the process grew by.

| quota | traffic | oncue | memcached, same quota | memcached, same growth |
|---|---|---|---|---|
| 64 | Zipf 0.99, 400 bytes | 79.6, 86 | 77.8, about 66 | |
| 64 | the same, with scans | 62.4, 122 | 59.7, about 66 | |
| 64 | Zipf 0.8, 50 to 250 bytes, scans | 43.2, 101 | 37.0, about 66 | |
| 256 | Zipf 0.99, 400 bytes, scans | 63.5, 302 (342 in another run) | 61.3, 261 | 61.5, 307 |
| 256 | Zipf 0.99, 100 to 4,000 bytes, scans | 62.3, 363 | 59.4, 259 | 60.6, 366 |

[Another entry](memory.md) says what is over the quota.

## Quotas

A quota for each server, like memcached's `-m`, would need a sum across engines in every turn, and would change with each move. An equal part for each shard needs neither.
Volatile replicas could have evicted whenever their server was at its limit, but that would keep it there, and refuse its durable caches. So they share what those leave.
The first version left a tenth of the limit free, and still counted volatile keys against durable writes and against moves. A full volatile cache could then have held up the repair of a large durable shard. Neither counts them now.

A flag for one replica was built and removed (`11a471f7`). Such a shard cannot move, so its server could never be drained, even of its durable caches.

## Adding a cache

A host's services are fixed as it starts, in the scheduler's arrays and each lane's queues. Making those grow would put an indirection on every call, and a spare service would change every host's shares.
Calls already name their shard by its id, so an added cache uses the first cache's service. The price is that the two share cores and cutoffs.

## Eviction as it stands

Each use keeps a key warm for longer, and the cold keys that were stored first are evicted first. Warm keys cool only while they are over two thirds of a shard's keys, so a scan displaces none of them.
A read on any replica counts. The leader chooses, and logs its choice, so all replicas hold the same keys.
