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

## A spinner took whole ticks

On `narrow`, with the builders nearly idle, one page in a thousand was handed over 6 to 9 ms late. `SCHED_IDLE` has a weight, so a [spinner](awake-callers.md) earns a turn beside a running task now and then, and kept it until the next tick.
It now yields in its loop. That p99.9 went from 6,303 to 8,639 µs down to 383 to 431.
