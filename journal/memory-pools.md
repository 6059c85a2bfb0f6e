# One budget for a server's catch-ups, and every other pool of memory

**Problem.** Many bounds were for one shard, link or waiter, and nothing bounded how many of those there were. [One slow follower](bugs/a-slow-follower-takes-down-its-leaders.md) took two sound servers to 4,542 and 2,601 MiB under a limit of 300.

## Catch-ups

Only the last option of each table was built. The others were weighed by reasoning.

| what to do beyond the budget | |
|---|---|
| refuse overwrites too | The slow link then sets the pace of two sound servers. |
| keep catch-ups within the allowance for logs | That is 256 MiB at most, so a shard of 4 GiB could never catch up under 4 MB/s of writes. |
| divide the budget equally among shards | Large snapshots go one at a time, so one would have a thirtieth while the rest lay idle. |
| give up the largest | That is the one nearest its end. Two that each need most of the budget would end each other for ever. |
| **give up the oldest last, and begin none above half** | The oldest has the whole budget, and goes to the end of the line if that was too little. One that gave way keeps its place. |

A catch-up is charged for the log that its follower lacks, and for the values that only its snapshot still has. The second is reckoned from the table's size and the bytes written since, and is at most what is left to send. A catch-up that has just begun counts as up to 16 MiB, or thirty small ones would all begin and all fail. That [lapses after 2 s](bugs/idle-reservations-crowd-the-budget.md). The oldest may [stretch the budget](bugs/a-full-busy-shard-never-catches-up.md) if its shard is large. After it is given up it pauses, for up to 8 s, so that those for another server get in. The receiver keeps what it has, so each attempt sends less.

Log is now counted in three parts. What is not applied, with the short tail, can have writes refused. Log for followers that are away or slow, and log for catch-ups, can only be let go.

**Measurements.** Three servers had a limit of 300 MiB, so 900 are allowed. Values had 50 KB. These are single runs of a debug build, with the peak resident MiB of the two sound servers. Other work kept the CPUs crowded, and the runs marked † got only about a third of their rate.

| budget | shards, MiB of keys, MB/s | the third server | peaks | ready after it was mended |
|---|---|---|---|---|
| none | 30, 238, 75 | 100 Mbit/s | 4,542 and 2,601 | not run |
| 225 MiB, and other logs beside it | 30, 238, 50 | dead | 541 and 540 | 3.4 s |
| the same | 30, 238, 50 | 100 Mbit/s | 890 and 855; in another run 910 and 883 | 5.3 s |
| the same | 1, 286, 30 | 100 Mbit/s | 683 and 515 | 12.7 s |
| **200 MiB, which other logs make way for** | 30, 295, 75 † | 100 Mbit/s | 748 and 734 | 14.7 s |
| the same | 1, 295, 30 | dead | 690 and 516 | 13.4 s |
| the same, volatile | 30, 190, 50 † | 100 Mbit/s | 613 and 617, and no key evicted | 13.4 s |

**A wrong guess.** The first budget was what made twice the limit with the keys and other logs. But a byte of these values takes about 1.35 in the allocator, and snapshots that wait for the disk keep values too.

**A wrong test.** A simulated follower whose link was merely slowed never needed a snapshot. Raft sends one more append for each answer to a heartbeat, and the simulated network queues without bound. On real servers that fills the link's queue, which is how that pool was found.

## The pools

| pool | its own bound | multiplied by | what bounds the process |
|---|---|---|---|
| log and replaced values for a catch-up | 192 MiB, or three times the shard | shards | **now** the budget |
| replaced values for fills of read copies | 4 fills of a shard | shards | **now** half of that budget |
| log for a follower that is away or slow | 16 or 128 MiB | shards | half of the allowance; **now** it also makes way for catch-ups |
| log for another leader's catch-up | as the first | shards | the same; **now** a restart loads only what memory still held |
| replaced values for backups | 256 scans | the shard's size | **now** the limit, but each shard keeps one scan |
| queued writes | 16 MiB | shards | **now** half of the allowance, and a tail and one request for each shard |
| a link's queue | 32 MiB | slow peers | **now** 32 MiB for all, and 2 MiB for each |
| a hot key's value, at a caller | 1 MiB | waiters | **now** one copy for each fetch |
| snapshots on their way in, and their remains | the shard | shards | the limit and 256 MiB; **now** they also shrink the budget |
| the log's tail, and the record of changes | 2 MiB, and 131,072 | shards | divided among the replicas |
| a feed for read copies | a 32nd of the shard, or 250 ms of writes | shards | a 32nd of the keys, and 250 ms of the server's writes |
| a copy's backlog and its fill | 32 MiB, or half the shard | copies | charged to the memory for copies |
| a transfer's window | 2 MiB if it is large, or one chunk | transfers | one large one for each peer |
| engines' inboxes | a share of 64 MiB | | that |
| kept hot values, at a caller | 16 keys for 10 ms | shards and sessions | what its link brings in 10 ms |
| replaced values for snapshots that wait for the disk | the shard | shards | **not charged:** once the keys, and less while the disk's allowance refuses writes |
| clients' last results | 65,536 clients, about 8 MiB | shards | **not charged:** the clients that wrote in the last 3 s, times the shards that each wrote to |
| the hashes of a replica that is away | 256 KiB for each | shards | **not charged:** 256 MiB for 1,000 replicas |
| a session's queued writes | 1,024 | shards | **not charged:** they are the caller's own values. The memcached gateway charges its clients for them. |

The last nine rows were read and not measured. Each charged pool fits beside the keys, but all of them at once, with a slow disk and a backup, can pass three times the limit. No run was under a cgroup.

## A slow follower of one full shard

A model that wrote none of the code ran that after the oldest catch-up was given more room, with 35 to 50 MB of writes a second and a follower at 100 to 240 Mbit/s. The leader peaked at 510 MiB under a limit of 200, at 384 under 128, and at 303 under 100. With the follower dead, those were 337, 251 and about 220.
