# Servers that are only slow

**The problem.** A caller chose replicas by the load that they report. A server that is far away, or whose virtual machine is starved, reports none: its packets wait where it cannot see them.
So it kept its share of the calls, and [on 64 machines](sixty-four-machines.md) every page met the slowest one. Nor did hedges help, since a call's timeout follows its own server's round trip.

## The design

A round trip is *late* if it is over twice the caller's usual one, and 700 µs more. A server's *lateness* is how much more often its round trips are late than all the caller's. Beyond an eighth, that counts as a load. So it only tilts the odds, as a load does, and no crowd moves at once.

| choice | why |
|---|---|
| It counts late round trips, and not their mean. | A session's mean falls fast and rises slowly, so by calculation it hides a server that stalls for a third of the time. |
| The usual round trip is the lower quartile. | It stays short when many servers are slow. |
| Each sample is taken less the caller's present share of late ones. | A builder's own backlog makes every server late. It would then leave its cell for the voters, and make more sends just when it can least afford them. |
| The load is at most 0.45, which leaves a server 1 call in 100. | An overload begins at 0.5, so a slow replica takes its share before a quick one sheds. |
| It fades in 2 s, and one late answer restores it. | Only a call can show that the server is well again, and each may spoil a page. Pings would cost no page, and were not built. |

## What it gains

`cargo run --release -p oncue-sim --example slow_servers -- COPIES SCALE SECONDS` runs `peak` on 64 servers, of which four are 3 ms further away. Each cell is one run, with the calls within 2 ms and the whole pages, in percent.

| copies, load and seconds | before | first design | shipped |
|---|---|---|---|
| 3, a tenth, 0.5 | 94.31; 38.8 | 97.69; 77.5 | 99.40; 95.0 |
| 6, a tenth, 0.5 | 93.65; 20.7 | 94.38; 28.6 | 99.53; 90.9 |
| 3, all, 0.3 | 93.68; 12.0 | | 99.85; 94.2 |
| 6, all, 0.3 | 93.50; 11.7 | | 99.84; 94.0 |

The warm-ups last 75 and 45 ms, so the light runs include some of the learning. Writes still wait for a slow voter. There was no sign of herding: at full load 8 and 5 calls were admitted and then refused, against 12 and 27.

**The first design** is in "Trial: steer round slow servers, and trace a simulated write". It kept the share for each session, and compared it with its lane's. But a page spreads one server's calls over lanes, so each session had to learn apart, and one that had not yet learned erased what the others had.

**The cost** is one more cache line for each round trip that is measured, and a shared one for one in eight. The shipped design was not run on separate machines, nor against a server that stalls only part of the time.

## Copies that were shunned

On 64 starved machines with 16 copies, only 6% of one server's reads were answered by a copy. We suspect the [pause after a read that is passed on](cells.md#what-is-near). It doubled whenever the next came within a second, however many reads were answered between.
Take a copy that is behind for 20 ms of every 110, and is read once a millisecond. It answered 8% of the reads. A pause is now forgotten once 15 reads have gone to the copies and 20 ms have passed, and that copy answers 75%. The price is a second call for 2.7% of its reads, where 0.2% had one.

That it was the cause on those machines is a guess. The simulator starves no copy's feed, and with their page rate and a round trip of 6 ms, a page's sends fell only from 54 to 52. With three copies it made 109.

## One copy of a shard, among small cells

A caller reads up to four cells of under 32 servers, and a read could go to the shard's copy in any of them. That is the [wider ring](cells.md) again, with its flaw: the next copy is often behind the last, so the read takes a second call, and its shard is then read from the voters.
"Trial: read each shard in one cell, and forget a pause sooner" deals the shards out among those cells. Each figure is of one simulated run, first with four near copies and then with one.

| servers, copies and workload | a page's sends | its calls | servers' transport, % of the cores | worst service in time, % |
|---|---|---|---|---|
| 128, 16, `peak` at measured costs | 163, **87** | 337, 305 | 55.6, **33.5** | 99.63, **99.88** |
| 48, 8, `celebrity-5` | 100, 69 | 306, 292 | 18.0, 13.2 | 99.999, 100 |
| 48, 8, `herd` | 117, 111 | 317, 306 | 6.3, 6.0 | 99.923, 99.916 |
| 32, 8, `peak` | 74, 62 | 307, 302 | 14.3, 12.1 | 99.996, 99.990 |
| 64, 16, a light load at 6 ms | 54, 49 | 346, 345 | 0.4, 0.4 | 100, 99.97 |
| 8, 8, `peak` | 45, 42 | 304, 303 | 9.7, 9.5 | 99.947, 99.932 |

The shorter pause changed nothing in the first row, by itself or with this. We removed the trial after the fourth and fifth rows, and put it back when the first came in.
It holds where the near cells have 24 servers or more, as in the first three rows. Below that a page needs the choice to spread evenly. The price is that a read whose copy is loaded turns to the voters, as in a large cell. `herd` admitted and then refused 136 calls, against 121.
