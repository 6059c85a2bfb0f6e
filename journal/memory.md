# Memory beyond the quota

**Problem.** A server with a full volatile cache [took 1.2 to 1.9 times its quota](volatile-caches.md#beside-memcached), and nobody knew why, or whether that was the most.

All figures are the growth of one server's anonymous memory in MiB, with mimalloc, in one run each.

## With one size

New keys were set in pipelines of 500, for four times the quota.

| value, bytes | quota | shards | growth |
|---|---|---|---|
| 400 | 64 | 10 | 84 |
| 400 | 64 | 1 | 84 |
| 400 | 256 | 10 | 285 |
| 4,000 | 256 | 1 | 298 |
| 4,100 | 256 | 1 | 345 |

About 17 MiB do not depend on the quota. We guessed that those were the shards' logs, but one shard takes as much as ten. The allocator then rounds each item up, by as much as a quarter: 4,100 bytes take 5,120.

## With warm keys

The quota was 128. Each phase set that much, and every twentieth key so far was read six times in it.

| phases | before | with compaction |
|---|---|---|
| 2,000 bytes, three times | 148, 154, 158 | 147, 156, 162 |
| 2,000 bytes, in pipelines of 500 and of 2 in turn | 144, 176, 186, 195, 201 | 143, 179, 186, 201, 208 |
| 1,000, 2,000, 3,000, 4,000, 6,000, 8,000 and 1,000 bytes | 172, 291, 401, 507, 583, 629, 630 | 172, 260, 261, 261, 267, 267, 262 |

The last row was a bug: **each size that values had once had kept about a whole quota**, since a few warm keys held on to all its pages.
We take the second for the same thing between threads, though we did not confirm that. Large batches are applied on an engine's own thread and small ones on the polling cores, and each thread allocates from its own pages.

| option | verdict |
|---|---|
| Slabs of our own, as in memcached | Not built. They have the same trouble, and need a mover for it too. |
| Evict by the process's size | Not built. The holes would stay and the cache would shrink, and a durable one cannot. |
| Copy old items all the time | Not built. Every write would pay for it. |
| **Count each size's holes, and copy the items of those sizes once the holes are a quarter of the table** | Chosen. It needs nothing from the allocator, and does nothing while sizes are steady. |

A write now changes two counters. During a pass, a request also copies up to 256 KiB, or one item more. Neither was timed.

**What is left.** Twice the quota is still reached, probably because the old size's pages come free only once most of its keys have gone, by when the new size has its own. We expected it to fall below that again, but in two minutes of light writes it did not. With a quota of 64, five sizes from 3,000 to 12,000 bytes and pipelines of 20, it grew by 166, and before by 268.
So the default limit fell from half of a cgroup's to a third.
That was not the most: [a later run took 3.4 times the limit](bugs/memory-passes-three-times-the-limit.md), and showed why memory did not fall again. Holes are now counted for each engine, and a pass moves by bytes and by time. It does not see the holes between threads.
