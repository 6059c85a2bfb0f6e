# Spells of overload at 75%

## The problem

A slice of `peak` at 2,000, with 16 copies and bundles, uses about 74% of its cores. Yet [two runs in five](rig-with-copies.md#the-target-is-missed) refused 18,000 to 92,000 calls, in spells of about 100 ms. A server with a spare quarter should be over a stall of 2 ms within 6 more.

The commits from "Trace each millisecond of a slice, for a trial" on have a trace of some 60 events for each millisecond, at both ends and in the simulator, and every option below as a switch.

## Bundles fell apart

The simulator's default costs put that slice at 39%, where nothing happens. With 19 µs for a send, 6 for a receive and 3 for a look-up it is at 74%, and a stop of 1 ms could start a spell of 64. These are sends in each millisecond:

| | answers | grants | notices | wait in the socket, µs |
|---|---|---|---|---|
| calm | 195 | 50 | 0 | 35 |
| in the spell | 290 | 60 | 20 | 300 |

**The same calls needed half as many sends again.** Once a lane was 250 µs behind, a brief read of a service that was over its share was queued, apart from the others of its datagram. Some service always is over its share, and each part then had a send of its own.
That took the load past 100%, which kept the lane 250 µs behind. So the server had a second stable state. Without bundles every read has its own send anyway, which is why no earlier rig showed it.

These are single simulated runs of 0.4 s, with no hot key. All 16 cores stop every 100 ms. Each row adds to the one above.

| | stops of 1 ms at 78%: calls over 2 ms | stops of 3 ms at 74%: over 5 ms; refused | no stops, at 91%: over 2 ms |
|---|---|---|---|
| before | 1,607 | 10,355; 1,403 | 10,419 |
| a few reads ride with a neighbour's send, granted reads run at once, and the bound on what a core keeps is for each caller | 1,125 | 7,883; 48 | 695 |
| **a deferred read runs from its probe** | 611 | 4,159; 0 | 675 |

And each taken out of that last row:

| without | | | |
|---|---|---|---|
| the ride | 841 | 6,034; 326 | 6,516 |
| the bound for each caller | 559 | 3,927; 0 | 962 |

Running granted reads at once was tried alone on two other seeds, where it took the first column from 1,423 to 1,184. After a stop of 3 ms the cores are now full for 11 ms, where 9 is the least.

| who may ride | result |
|---|---|
| every brief read | As good, but a flood of brief reads would then pass every queue. |
| all of a datagram, if any of it is within its share | As good. But one neighbour's read would carry 100 µs of a flood's. |
| all of a datagram that has several services | As good, with the same hole. |
| **each service for as long as a send takes, if any read is within its share** | A flood can add no more than that to a send which is made anyway. |

Beside a bundled flood of three and eight times one cache's load, the worst neighbour missed 17 and 19% before, and 18 and 21% now. That host has too few cores for the neighbours' own guarantees, so it says little.

A probe's bytes [once did this for every deferred request](onset.md#each-rule-taken-out-alone), and that was deleted since stops of 12 ms did not miss it. After a short stop most probes are still fresh, and now only a read that could run at once comes back.

Sending no notices for brief reads, and granting more of a caller's reads together, gained under a tenth, and are not shipped.

## Wrong guesses

- **The hot key.** In the simulator it did start the worst spells, since a simulated slice has one shard. The real one has 16, and gave at most 8 hot answers in a run.
