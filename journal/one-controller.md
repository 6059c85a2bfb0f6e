# One controller of overload

[The control loop](../docs/control.md) says how it works. Figures are single simulated runs of seed 1 unless they say otherwise, and are the percent of calls in time.
*Before* is `5593d6e`. The lean wire, brief reads and batches arrived meanwhile, so a *before* and an *after* differ by those too. The rows that switch one rule do not. Not every *after* was run again after the last small changes.

## The problem

A cutoff took a stall's throughput for the capacity, and then held it for up to 3 s. `squalls` refused 43% of its calls with the cores 34% busy. The loop had a limit, a slow loop to find that, a hold, a hurry, a state past shedding,
and a second controller (`credit/growth.rs`) to tell a flood from a surge. None of them looked at idle time.

## The design

The old loop needed a memory because it could see the capacity only while the queue never emptied. With idle time measured, `served / fullness` gives it in every millisecond. What is left is one integrator of the excess.

| | before | after |
|---|---|---|
| `squalls`; unanswered | about 50; 43% | 84.6; 7.0% |
| `contended`, the flooder | 67.1 | 68.6 |
| `swamped` at 1,500, 2,000 and 3,000 | 96.1, 72.1, 46.0 | 93.3, 69.8, 46.0 |
| its worst service, which is what whole pages follow | 69, 41, 26 | 82, 53, 32 |
| `hot-cpu` at 1.6 | 82.4 | 82.9 |
| `cache-only` at 2 | 78.8 | 85.1 |
| `peak` at 5, from a cold start; timeouts | 16.0; 0.39% | 21.8; 0.008% |
| four servers of 2 cores at 750 and 1,250 pages a second each: whole pages | 66, 25 | 73, 48 |
| `overload` on 32 servers: whole pages before, during and after, over the usual | not run | 1.00, 0.93, 1.02 |
| `gray-cores` on 100 servers: whole pages | 87.6 | 99.9 |

`swamped` loses calls because shedding now follows the fair shares. The old loop cut the ranking service hardest, and each of its calls buys five of a cache's.
Nothing was written for `gray-cores`, and we did not find out which change mended it.

**The aim of half the lines and constants is missed.** We counted the lines before `#[cfg(test)]`, the named constants that they use, and their literals other than 0 and 1.

| | lines | named constants | literals |
|---|---|---|---|
| cutoffs: `credit/{overload,load,growth,service}.rs` and `caller/cutoffs.rs` | 653, now about 555 | 20, now 14 | 1, now 12 |
| admission and grants: `server/{admit,defer,grant}.rs` | 876, now about 940 | 15, now 17 | 10, as before |
| credit: `caller/unasked.rs` | 93, as before | 2, as before | 1, as before |

Besides those, `credit/downlink.rs` lost about 60 lines, and `sched` gained about 90 to measure idle time.

## What each rule gains

| rule | without it | with it |
|---|---|---|
| Nothing is done while cores have only just stalled | `squalls` 75.8 | 83.3, and 84.0 with no cutoffs at all |
| The level's step is divided by the mean of arrivals and capacity, with a stricter onset | `peak` at 5: worst service 0.9, cores 68% busy | 16.3, 94% |
| No overload begins unless calls are still arriving too fast | `contended` 60.4 | 68.5 |
| A level has a range in which no normal page is shed | `swamped` at 1,500 went in and out of its overload: 89.2 | 93.0 |
| A cutoff refuses no request that was let in | 69 large pages of 200 are whole | 121 |
| A caller's brief requests are recalled together | `squalls`: 7.1% refused | 5.8% |
| An overload ends only once its cutoff is forgotten | callers that had only background pages came back at once: 93% of normal calls answered | 100% |
| Only a high cutoff is retested | `swamped` at 2,600 over 2.4 s: 0.18% of calls time out | none does |
| An old deferred request competes with prompt ones unless calls are being lost | 120 callers that wait for their answers are shed | none is. With no exception `contended` had 63.4. |

We tried to delete the older rules of deferral too. Without the sharing of answers' sends, 87 rounds of 600 bursts had holes, against 55. Without the pressing of refusals, the wait for brief queues and the order across lanes,
`swamped` had 0.26% of timeouts and a caller gained by probing. With no margin for refusals outside an overload, bursts improved to 45, but reads that waited for the link timed out. The margin now goes by the square of the load: 50.

## Deleting `growth.rs`

It asked whether a neighbour had grown, which needs a history. The new rule asks whether the neighbour is full, by the same measure as everything else. On four small servers at twice their capacity:

| a neighbour refuses pages that have a hole | whole pages |
|---|---|
| once it has grown by 15%, with the old loop | 25.3 |
| only while it is overloaded itself | 38.9 |
| once it is over its nominal share | 39.5 |
| **once it has as much for its share as any service** | 38.7 |

So the gain is the new loop's, and the three are level. The last is kept since it takes nothing from a neighbour that fair sharing would leave alone. Two tests that demanded the rule of growth were replaced.
An application with one costly service and a cache far under its share was not measured, and may keep fewer whole pages than it did.

## Classes

A class is a band of the priorities, and has a range of levels to itself. On one core at 170% of its capacity, with half of the calls in the background, all normal calls are answered. At 190 and 200%, where they alone nearly fill it, 98.7 to 99.8% were.

## Wrong guesses

- **That a quick cutoff is harmless if it lifts quickly.** With 2,000 callers it takes 10 to 20 ms to be heard, in either direction. An onset after 5 ms of lost work took `contended` from 68 to 52.
- **That any standing queue shows something to be full.** A stalled lane's socket has one. We then took the rule out, and 16 callers on starved CPUs overran leaves that were idle between one grant and the next. A long queue for grants counts again.
- **That retests cost little.** Each lets 10 ms of queue build up, and for brief calls that is over the cliff. A real slice of `swamped` had 0.16 to 0.79% of timeouts, against 0.01 to 0.05%. Our simulated runs had been too short to reach a retest.
- **That recalling the newest deferred requests first would save them** after a stall. It changed `squalls` by under 0.2. One probe at a time to a silent server gained 0.2, and was taken out.
- **That a write could use all this in place of the store's gate.** `3d4327b2` has the hook for a method's own backlog. It saved 37,000 to 43,000 writes a second against the gate's 59,000 to 63,000, so it is gone.

## What is still wrong

- **`squalls` is 5 points under its ideal.** A stop of 12 ms costs 14: the cores read stale datagrams for 2.4 ms, and recalled requests then displace some prompt ones. Three cores of 16 serve about an eighth of the calls, where they could serve nearly a third.
- **A light load on starved CPUs still loses pages.** With 60 pages a second of twenty calls of 200 µs, under a quota of half a CPU on a machine with ten threads for each core, 6 to 19% had a hole, against 4 to 5% with a limit of 10 ms. Only 1 of 312 pages was shed.
  The rest miss their deadline, since a burst is granted one call at a time and the core sleeps between them. Filling the queue to 750 µs once nothing new has come for 1 ms gave 6 to 14%, and at 600 µs it took bursts from 50 holes to 42.
  It is not shipped, since the next prompt call would be deferred.
- **[More callers still buy less](bugs/more-callers-buy-fewer-pages.md),** by 15% in simulation, and by far more on such CPUs. Sixteen got about 30 whole pages a second from leaves that gave four 100 to 200. A page there took over half of its timeout, which is [the open bug of large pages](bugs/few-large-pages-are-whole-in-an-overload.md). Quiet real CPUs were not measured.
