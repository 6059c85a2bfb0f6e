# All of a builder's cores for a burst of pages

## The problem

At `f7a83ed5` one builder at 1,000 pages a second kept 98.3 to 99.0% of calls within 2 ms, with a median of 850 µs and its cores a third busy.

Pages come at random, and each takes a fixed time of every stage, so each stage is an M/D/1 queue. Its tail falls by a factor of e for every 250 µs if a page takes 400, and for every 145 if it takes 300.
To keep 99.9%, all fixed delays may then add up to 200 µs in the first case, and to 900 in the second. So the time that a page takes of the slowest stage counts far more than any delay.

| stage | µs a page |
|---|---|
| the builder's 12 lanes | 400 |
| the rig's 13 cores that play the servers | 330 to 390 |
| the builder's link, each way | 295 |

## Trials

These are `d7ebf35a`, three runs of each in turn, on a quiet guest of 32 vCPUs. Each indented row adds to the one that it stands under.

| | within 2 ms, % | the median, µs |
|---|---|---|
| as it was | 98.97, 98.68, 98.25 | 851, 839, 863 |
| · links of 40 Gbit/s, for diagnosis | 99.72, 99.38, 98.95 | 831, 799, 883 |
| · played servers use brief reads, **a change to the rig** | 99.33, 99.48, 98.36 | 823, 795, 831 |
| · · idle cores help with sends | 98.79, 99.30, 98.66 | 827, 787, 847 |
| · · one round, with the large requests made in the task | 99.13, 98.90, 98.38 | 863, 899, 971 |
| · · the small calls' round first | 98.88, 99.30, 99.12 | 735, 751, 767 |
| · · 16 lanes, whose cores run the tasks | 99.56, 99.39, 99.41 | 759, 779, 823 |
| · · · idle cores help with sends | **99.67, 99.57, 99.53** | 739, 755, 795 |
| · · · · one round, as above | 99.34, 99.48, 98.70 | 831, 843, 907 |

[The executor had gained nothing before](awake-callers.md). We think that the played servers, then half busy, hid it. Its lane was also left for 100 µs at a time, where a core now says that it is away.

A second run, on another guest, timed the changes to the hand-over. Its first round met a slow host. Misses are in each million of all calls.

| | within 2 ms, % | handed over, µs | ranking's misses | reads' misses |
|---|---|---|---|---|
| `531a4fe9` | 96.18, 98.79, 98.77 | 503, 445, 417 | 2,145, 773, 615 | 35,287, 10,930, 11,315 |
| `b6b925a3`: eight sends packed in a step, and one round with lazy requests | 97.70, 98.95, 99.05 | 377, 349, 333 | 4,251, 1,478, 1,445 | 18,081, 8,661, 7,752 |
| `7585605c`: also prefetching, and a read inside its `Buffer` again | 97.89, 98.96, 99.32 | 373, 337, 343 | 3,274, 1,478, 1,249 | 17,176, 8,567, 5,287 |

A third run timed the shipped executor and help, at `b1246ce9`, with one lazy round and brief reads in the played servers. Each later row changes one thing of the second.

| | within 2 ms, % | the median, µs | ranking's misses |
|---|---|---|---|
| `576af9e7`, before all of this | 98.74, 98.32, 98.19 | 847, 911, 851 | 630, 785, 994 |
| `b1246ce9` | 99.10, 99.37, 99.66 | 843, 819, 835 | 2,344, 1,464, 810 |
| the rig as it was, with no brief reads | 99.11, 98.77, 98.85 | 835, 855, 879 | 2,144, 3,185, 2,760 |
| no help | 98.77, 98.68, 98.78 | 891, 939, 903 | 3,305, 3,158, 3,233 |
| tasks on tokio, and 12 lanes | 97.91, 98.39, 98.68 | 967, 931, 939 | 2,681, 2,197, 2,023 |
| **the lazy requests as a first round** | 99.14, 99.40, 99.13 | 803, 783, 819 | 826, 663, 1,175 |
| three sends between reads of the socket, not eight | 99.42, 99.37, 99.40 | 831, 823, 867 | 947, 1,055, 1,055 |
| about twice as long a queue on both links | 99.38, 98.77, 98.17 | 875, 875, 863 | 2,222, 2,704, 3,308 |
| idle cores `pause` between polls | 99.00, 99.09, 98.57 | 879, 847, 911 | 2,439, 1,655, 3,065 |

**So about half of the gain is the rig's.** Played servers run the real protocol, and real servers have run brief reads for some time, so that change stays. The builder's cores went from 33–36% busy to 38–40%.

`183dbfb3` has switches for large requests that are made in the task, and for shorter queues on both links. Its run met up to 19% steal, so those are not timed, and neither is `call_lazily` by itself.
Its few quiet runs, one of each, kept 99.00% with a median of 771 µs, 98.59% and 815 on tokio, and 98.29% and 791 on the old rig. `f7a83ed5` kept 98.16%, with 891.

**The SLO is still missed, and so is a median of 500 µs.**

## What lost

- **One round.** It lets 21 of a page's 30 announcements share a send. We expected that to gain most, and it doubled the late ranking calls. With two rounds, a quarter of the lanes' work is done while the task still makes the rest.
- **Eight sends packed in one step,** in `88c8df0c`, so that our code stays warm between them. It saved at most a thirtieth of the builder's CPU, and a stalled core then held eight sends where one is promised.
- **Letting the large calls choose their replicas first.** In a model, a page touches 173 servers that way, and 172 as it is.

## The link is not the limit

A model of the link alone, with `peak`'s sizes and a burst of 128 KiB, gives a page 303 µs in and 311 out. Bookings by the running mean come to 299 µs, so they do not leave it idle.

| late calls, %, if all other delays add up to | 600 µs | 800 | 1,000 | 1,200 |
|---|---|---|---|---|
| reads, on an ideal link | 0.005 | 0.023 | 0.11 | 0.41 |
| reads, paced by bookings | 0.005 | 0.027 | 0.12 | 0.46 |
| ranking calls, on an ideal link | 0.010 | 0.044 | 0.17 | 0.60 |

So the link leaves 900 µs for all else, although 40 Gbit/s gained 0.7 points. Our guess is that it gained them from the shaper: a `tbf` that has a queue is run by one core, which then also does the far end's receiving.
Bare UDP, with almost no fixed delay, keeps only 98 to 99.5% here. [A later trace](crowded-pages.md) found little time in the shaper.

## Single calls

On one quiet core that played 154 builders, a single call cost 13.9 µs. By a profile, about 3 of those were the library's, 0.8 encryption and 1.2 the rig's, and the rest the kernel's and the loop's. No function of ours had over 0.2.
On 13 cores the same call costs about 22, so the excess is in what cores share, and halving the library would gain a fourteenth.
Three counts in `Arc`s that calls change shared their lines with fields that every core reads, and no longer do. That was not timed by itself, and **a slice's generator still fills near 2,000 pages a second.**

A burst of single calls to one leaf costs its caller three times what a `Page` does. They name no siblings, so each is deferred by itself, and beyond a session's credit each waits with a record and a timer. That was [mended later](single-calls.md).

## A spinner took whole ticks

On `narrow`, with the builders nearly idle, one page in a thousand was handed over 6 to 9 ms late. `SCHED_IDLE` has a weight, so a [spinner](awake-callers.md) earns a turn beside a running task now and then, and kept it until the next tick.
It now yields in its loop. That p99.9 went from 6,303 to 8,639 µs down to 383 to 431.
