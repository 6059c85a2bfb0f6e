# Which copy a caller reads

## The problem

A page of 300 calls took 219 sends, and sends were three fifths of a server's time and four fifths of a builder's. With three copies of a shard no choice of replicas saves a tenth of them.
[Read copies](read-copies.md) give a shard up to 16 holders, and [the layout](placement.md) puts one in each cell. That left the caller's side: which of them gets a read?

## The two designs

- **A cell.** A caller keeps to one cell, so each read has one first choice. The shard's voters are its hedges and retries.
- **A wider ring.** Every holder is a candidate, and the page's greedy cover picks the fewest servers, as it does among three.

Both use the same holders, so the ring was a switch in the caller. It is in the commit "Try covering a page on a wider ring, in place of a cell", where `ONCUE_TRIAL_NEAR=6 ONCUE_TRIAL_CALLS_MAX=8` turns it on.

These are of `oncue bench WORKLOAD --on sim --servers 384 --seconds 0.05`, with `--copies 6`, so that a cell has 64 servers, as 16 copies give a fleet of 1,000. Each is one run of seed 1, with real feeding and lag. No answer was wrong.
Three copies take fewer sends here than in a fleet of 1,000, where a page has 219.

| workload | design | worst service in 2 ms, % | whole pages, % | a builder's sends a page | calls a page | servers' CPU, % |
|---|---|---|---|---|---|---|
| `peak` | three copies | 99.979 | 100 | 168 | 300.9 | 47 |
| | ring | 99.985 | 100 | 150 | **323.0** | 45 |
| | **cell** | 99.991 | 100 | **115** | 301.6 | **40** |
| `celebrity-5` | three copies | 99.988 | 100 | 165 | 290.5 | 46 |
| | ring | 99.987 | 100 | 147 | 312.0 | 44 |
| | **cell** | 99.990 | 100 | 113 | 291.2 | 40 |
| `herd` | three copies | 99.948 | 99.86 | 243 | 300.3 | 67 |
| | ring | 99.942 | 99.95 | 198 | 307.3 | 66 |
| | **cell** | 99.951 | 99.90 | 179 | 302.6 | 65 |
| `rack-dead`, 40 of 384 | three copies | 99.980 | 97.70 | 172 | 301.2 | 47 |
| | ring | 99.964 | 97.18 | 157 | 326.4 | 46 |
| | **cell** | 99.984 | 97.69 | 121 | 301.8 | 41 |
| `incast` | three copies | 99.993 | 100 | 168 | 300.7 | 35 |
| | ring | 99.997 | 100 | 146 | 320.0 | 33 |
| | **cell** | 99.997 | 100 | 114 | 301.6 | 30 |

**The ring lost to the promise that a session never goes back.** A caller that has read a shard at one copy often finds the next one behind that, and the read takes a second call: 22 of a page's 270. A count of the servers that a cover touches had favoured the ring, 52 to 61, because it left lag out.
In a cell it is under one read a page, and those follow the caller's own writes.

One choice in place of three cost no service its 2 ms, since a loaded server still loses calls to the voters. **But `herd` held the SLO only with three copies.** In a cell, 1.83 calls in 10,000 were admitted and then sent back, where the SLO allows 1. The ring missed too. Over half of these 384 servers lose cores at once, where the workload has a fifth of 1,000. The cause was not traced.

## What is near

The transport knows only that the first few of a shard's replicas are *near*. A near one keeps a call with the chance `its weight / the best weight`, which is the rule that the cover already had for eligibility. So zones, cells and a name's preferred hosts are one mechanism.

| choice | why |
|---|---|
| The far replicas are the voters. | The first version used the holders of two other cells. But three copies can be dead, new, or on servers with an older map while the shard is well, and the read would then fail. With the voters in every route, copies cannot make a shard less available. |
| The planner looks at far replicas only if no near one is sure to be chosen. | A page then reads 300 routes, of some 60 servers, where it read 900. This was not timed apart. |
| Nearness belongs to a shard, and not to a route. | A flag on each route would have made every service follow the caches unasked. A pool of ten hosts, one of which is in the caller's cell, would then give that one all of its calls. |
| Cells of under 32 servers are read up to four at a time. | Among eight servers with eight copies, a cell is one server, and a page would fill its cores. The number is a guess. |
| A caller draws its cell at random, unless it is given a number. | Among 512 builders and four cells, numbering them in a row changed no figure beyond the last digit. With 16 cells and 2,000 builders, a cell's callers vary by 9%. |
| After a copy has passed a read on, the shard is read from its voters for 4 ms, doubling to 1 s. | Otherwise raising three copies to 16 would make 13 reads in 16 take two calls until the copies were filled. A session that reads what it has just written ends up at the voters too. |
