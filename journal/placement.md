# Placing read copies, and balancing each cache

[Cells](cells.md) need every node to agree on who holds each copy. The placement must be even, or the fullest server sets the fleet's memory. It must be stable, since each copy that changes server is filled again while the voters take its reads. And one change of the map must stay under 5 KB, where 1,000 servers have 130,000 read copies of one cache.

All figures here are counts from the code that ships, run on maps without servers. No refill was timed.

## What the map stores

| design | verdict |
|---|---|
| A table of every copy, which the stewards edit as they do moves | Not built. It would move the fewest copies, and could pace them. But it is five times the map, and setting it, or losing one server, takes many changes. |
| Nothing: a server's cell is its index modulo the copies, and it holds the next arc of the ring | Built first, as "Let a cache's entry ask for read copies, and say where they are". Removing a server renumbers those after it, and so changes their cells. It knows no domains. |
| Nothing: cells by a hash of the name | Not built. By calculation two voters share a cell in 18% of shards with 16 copies, and in 62% with four. |
| **One digit for each server** | Built. It is 1 KB for each number of copies in use, and is sent only when it changes. Five different numbers at 1,000 servers would pass 5 KB when a server is added. |

The map also keeps, for each cache, the distance between shards that began with one leader. Such a group has its copies together, so a leader feeds few servers. Hashing the present leader would need no field, but then a leader's death would move every copy of its shards at once.

## Who holds a shard in its cell

Plain rendezvous hashing of groups leaves a server 16 groups, give or take 4, by calculation. Equal arcs are exact, but one more server shifts a quarter of the cell. So pairs of a group and a server are made in the order of their hash, while the server has room.

| servers, domains, copies | furthest from the mean | servers that a leader feeds: mean, most | refills for a loss | for an addition | for a voter's move | ms |
|---|---|---|---|---|---|---|
| 1,000, 25 racks, 16 | 4.9% | 14, 19 | 2.7 | 2.6 | 11 | 20 |
| 1,000, 3 zones, 15 | 4.6% | 17, 30 | 2.6 | 2.5 | 10 | 16 |
| 1,000, 25 racks, 8 | 2.4% | 5, 5 | 2.9 | 4.3 | 9 | 9 |
| 1,000, none, 4 | 2.4% | 1, 1 | 3.3 | 8.0 | 5 | 4 |
| 200, 25 racks, 16 | 8.5% | 14, 19 | 2.3 | 4.3 | 6 | 1.5 |
| 64, none, 8 | 1.2% | 5, 5 | 2.7 | 3.0 | 2.5 | 0.2 |
| 20, none, 6 | 2.0% | 4, 6 | 3.0 | 2.0 | 5 | 0.1 |

Each has ten shards a server, and is the mean of eight changes. A loss and an addition are in units of one server's copies, so 1 is the least possible. A voter's move is in copies. The times are of one run on a busy machine.

**So the price of storing no table is about three times the refills.** Each server is at its limit, so one that gains a copy gives another up, and that runs on for a few steps. The 8.0 is a new map's exact 40 copies a server falling to 39 for a whole cell.

- **Slack of a twentieth, and borrowing from a twelfth,** left 12.6% at 200 servers, since the two add up. A 32nd and a 16th leave 8.5%, and raised the cost of an addition there from 1.4 to 4.3.
- **Whole cells cannot be even when they are small.** With 24 servers and 16 copies, some hold everything and others half. Borrowing brings that to 0.7%, and widens a cell from 2 servers to 5. With 20 and 6 it is from 4 to 7.
- **Two voters in one cell** could have meant one copy more. The second stands in for another cell instead, so memory is what was asked for. After growing from 100 servers to 130 with 8 copies, that was so for 3 shards of 1,000, since moves avoid it. Copies that are turned on after many moves meet more of it, and nothing parts those voters.

## Domains

Racks could be spread over all cells, or packed into few. Spread, a dead rack touches every page in the fleet, and keeping a shard's copies in different racks makes each cell depend on the others' choices. Packed, it touches two cells, and needs no such rule.

Eight copies do not divide among three zones. Two cells for each zone and two mixed ones would make memory even, but callers that name their zones would never read the mixed ones, and the rest would carry a third more. CPU is what copies are for, so zones get whole cells, and memory is 112%, 112% and 75% of the mean. That misses the aim of a tenth.

## Balancing each cache

The stewards evened only [the total of replicas](bugs/growth-splits-the-caches.md). These trials are of the stewards' own plan, with four caches of ten shards a server. They were variants of one ranking, and only the last was committed.

1. **Rank offers by each cache's surplus.** That mended small clusters. But each cache then led a new server to other peers, so it used up its twelve early. At 1,000 servers some kept 138 replicas of a fair 120. Twenty-four orders of the ranking all left some cache 13 to 24% from its mean, and all broke the bound on peers.
2. **Let old servers level among themselves** once the new ones are fed. This is what brought every cache within a tenth. At first it never ended: a move for leaders widened a gap between two servers, and the filling closed that by taking a leader back. Now a move may harm nothing that counts before what it mends.
3. **Spare the peers.** In twenty rounds of replacing 5 servers of 100, some server was over twelve peers at 19 to 47 of 160 looks. Forbidding new peers while levelling did not help, and nor did emptying the thinnest pairs first. A drain was scattering each cache by itself. With a step more of leeway there, it was 0 of 40 on the one seed that was run.

| growth | the first cache | leaders of all | most peers |
|---|---|---|---|
| 3 to 6 | 93 to 107% | 95 to 105% | 5 |
| 3 to 8 | 98 to 107% | 87 to 113% | 7 |
| 12 to 16 | 93 to 107% | 87 to 110% | 10 |
| 30 to 60 | 93 to 107% | 80 to 125% | 12 |
| 100 to 101 | 91 to 108% | 81 to 101% | 12 |
| 100 to 110 | 92 to 110% | 88 to 110% | 12 |

Leaders miss the tenth. A shard's first rank leads, so to change its leader takes a whole move, which often would need a new peer. A preferred leader in the map, apart from the ranks, would even them for nothing.

Measured load is not used. Keys are hashed, so equal parts of each cache are equal loads but for hot keys, and a move would only carry those to another server. Replicas also report no rate of calls yet.

Levelling runs only while a server is being filled. A steward that levelled at all times would also mend what a drain leaves, but would move shards that nobody had asked it to.
