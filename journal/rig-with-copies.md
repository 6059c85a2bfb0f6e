# The rigs with read copies

**The problem.** The trials that chose read copies paid nothing for them. `--copies N` has to make one machine pay for one server's share of a fleet's: N shards of keys, their writes, and the feeding.
A ring of 16 whole servers would take 256 GB, and every core.

Figures are of `peak` at 2,000 for 5 s, on 32-vCPU EPYC guests, with the data on their one virtual disk. Bare UDP kept 99.3 to 100% in time there. No answer was wrong.

## The builder

A played server answers only for the shards that the product's layout gives it. A played copy shows a write 4 ms after its save, and passes on a read that is ahead of it.

| copies | worst service, % in 2 ms | builder's CPU, % | calls a send | held the SLO |
|---|---|---|---|---|
| 3 | 98.19, 99.19, 99.31 | 41, 39, 37 | 1.37 | 0 of 3 |
| 6 | 99.69, 99.92, 99.96 | 36, 33, 31 | 1.65 | 2 of 3 |
| 8 | 99.88, 99.94, 99.96 | 31, 29, 29 | 1.88 | 2 of 3 |
| 16 | 99.93, 99.99, 100 | 26, 23, 22 | 2.63 | 3 of 3 |

The first round had 0.2 to 0.6% of steal, and the others none. With eight copies, a cell kept 99.85, 99.65 and 99.80% under up to 1.4% of steal, and a cover of the whole ring 99.56, 98.81 and 99.00.

## The slice: who plays the neighbours

The measured server is the product's, unchanged. What took four tries was to make its neighbours cheap enough that the rig does not measure itself.

| try | commit | what happened |
|---|---|---|
| The two stand-ins vote on all three shards, and each read copy has a real server of its own as its source. | "Give each of a slice's read copies a source of its own" | The run began before the copies were filled, since a server is ready without a copy whose voters are still loading. Then 15 stand-ins filled the spare cores. With 16 copies the median write took 8 ms, and the sources took only 77% of their writes. |
| The sources run under `SCHED_IDLE`. | "Keep a slice's far voters from holding up its measured writes" | Worse: the sources took 58 to 72% of their writes, and the builders fell behind. With three copies and no source at all, the ring alone took the median write from 1.7 ms to 4.1, at 1,600. |
| **Two far servers on a tmpfs, with cores of their own, lead the followed shards and are the only sources.** | "Let two far servers stand for all of a slice's neighbours" | All writes are applied and fed. With three copies at 1,600 the median write is 2.4 ms, against 1.6 without the flag. |
| Their flushes take 500 µs, since beside two instant logs the server's is always late and must stamp. | "Give a slice's far servers the flush time of a disk" | Flushes fell from 5,100 a second to 4,400, but the median write did not: 2.6, 2.6 and 3.2 ms, against 2.1 and 2.2 on another guest. Removed. |

These were tried on the third, with a tenth of the keys. None brought the median write under 2.2 ms: a stand-in as the followed shards' third voter (2.8, 3.1), the far servers on the disk (2.8, 3.4), one or two more spare cores (2.2 to 2.9), and `lazytime` (3.2, 3.9, under steal).
Four times the grace for a third log gave 2.5 and 1.8.

Where the slice differs from a fleet:

- It pulls from two sources every 2 ms, where a fleet's holder of 16 pulls from 13 every 5. Its 13 played holders pull every 2 ms, so it has 7,500 pulls a second in all, against a fleet's 5,000.
- Its callers never write to the shards that it does not lead, so it passes on none of their reads. By calculation a fleet's would pass on 4 in 10,000. The builder rig has those.
- The far servers take a core from the builders, or two from 12 copies on. With three copies the builders are then nearly full at 2,000.
- Three logs share one disk, and its own is asked for more stamps than in a fleet.
- `cpu` leaves out the store's threads, as it always has. With 16 copies those took 86% of a core, of which the copies' thread took 44. With eight it took 17.

## The target is missed

Five runs each in turn, with 16 copies, all their keys, and an ordinary release build. The server held 17.9 GiB, and applied and fed 92,000 to 95,000 writes.

| | | | | | |
|---|---|---|---|---|---|
| slice: all calls in 2 ms, % | 99.71 | 98.38 | 95.03 | 99.75 | 99.79 |
| its worst service | 99.82 | 98.17 | 91.44 | 99.86 | 100 |
| its whole pages | 92.3 | 2.5 | 0 | 93.3 | 91.0 |
| its median write, µs | 2,799 | 4,031 | 3,135 | 2,831 | 3,247 |
| its CPU, % | 70.6 | 74.8 | 78.3 | 72.0 | 74.4 |
| its steal, % | 0.04 | 0.72 | 0.11 | 0.04 | 0.21 |
| builder: worst service | 99.97 | 99.91 | 99.99 | 99.91 | 99.99 |

**The builder held the SLO in five runs of five, and the slice in none.** So the fleet was not simulated at these costs. The slice misses in three ways.

1. **Writes.** They are 0.24% of the calls, so three in five must end within 2 ms, and well under half do. The three logs share one virtual disk, which makes about 5,000 flushes a second.
   With the folders on a tmpfs, one run with all the keys held the whole SLO at 69% CPU, with a median write of 827 µs. That saves nothing, so it shows the cause and not the target.
   With only the server on the disk, and its followers on a tmpfs with 400 µs added to each flush, the median was still 2.1 to 2.6 ms. So a disk for each replica may not be enough, while the store's threads wait for three shared cores.
2. **Episodes of overload.** In some runs the server refuses thousands of calls that have waited 1 ms, and callers then shed more. Two runs above had 18,000 and 92,000 `Busy`. Steal brings them on, but they also come without it. We did not find what starts them.
3. **CPU** is 74% where 72 is allowed. [A profile](profile-build.md) would probably mend that.

## Capacity against copies

These are single points of 5 s, and no search. They have **a tenth of the keys**, which spares a server up to 3 points of CPU. Steal was at most 0.1%. The memory is that of all the keys.

| copies | memory, GiB | pages a second | CPU, % | on the disk: all calls, and worst service, in 2 ms | on a tmpfs: held |
|---|---|---|---|---|---|
| 3 | 3.5 | 1,600 | 67 to 74 | 99.91, 99.99; held | 2 of 2 |
| 3 | | 1,800 | 76 to 78 | just under 99.9, 99.99 | 2 of 2 |
| 6 | 6.8 | 1,800 | 70 to 76 | 99.86, 99.99 | 2 of 2 |
| 6 | | 2,000 | 81 to 83 | 99.87, 100 | 2 of 2 |
| 8 | 9.1 | 2,000 | 76 to 79 | 99.83, 99.99 | 2 of 2 |
| 8 | | 2,200 | 82 to 86 | 99.77, 99.90 | 2 of 2 |
| 16 | 17.9 | 2,200 | 75 to 78 | 99.80, 99.99 | 1 of 2 |
| 16 | | 2,400 | 78 to 81 | 98.87, 98.67 | 1 of 2 |

## Other changes, on the same rigs

Each is three runs in turn. The cluster is of 8 servers at 1,000.

| change | before | after |
|---|---|---|
| One flush: the cluster's median write, µs | 2,415, 1,911, 1,743 | 2,319, 1,431, 1,391 |
| Congestion control and long calls: the builder's CPU with 8 copies, % | 28, 28, 29 | 29, 29, 28 |
| The same, as first merged: the cluster's `Busy` | 0, 0, 0 | 65,213 under steal, 13,730, 6,764 |
| With "Shed no pages for reordering, or for a light caller's loss on a noisy path" | | 0, 0, 0 |

And all of them together, with three copies. The newer met more steal in the first two rounds, up to 1.2% against 0.6. The third had none.

| | `0d5881fc` | now |
|---|---|---|
| `steady` slice at 1,200: CPU, % | 69.2, 64.1, 65.8 | 69.3, 68.0, 64.7 |
| its median write, µs | 1,951, 1,631, 1,743 | 2,015, 1,391, 1,263 |
| builder: worst service, % | 98.82, 99.30, 99.14 | 98.76, 99.01, 99.47 |
| cluster: calls in 2 ms, % | 99.84, 99.88, 99.89 | 99.88, 99.81, 99.95 |
| its transport, % of the cores | 14.6, 13.7, 13.1 | 15.3, 15.0, 14.4 |
| `writes` slice, which is overloaded: writes in 10 ms, % | 71.1, 98.1, 98.2 | 58.1, 74.7, 96.4 |

Congestion control does not seem to take stalls for congestion. Here a real-time spinner took each CPU for 5 to 20 ms at random, 3% of the time. Callers shed calls before it too, for other reasons. The slice was not tried in this way.

| three runs in turn | before congestion control and long calls | now |
|---|---|---|
| builder with 8 copies: `Busy` | 334, 215, 138 | 82, 331, 300 |
| its calls in 2 ms, % | 99.53, 99.66, 99.74 | 99.30, 99.48, 99.56 |
| cluster: `Busy` | 431, 303, 63 | 431, 41, 171 |
| its calls in 2 ms, % | 99.58, 99.71, 99.59 | 99.64, 99.64, 99.55 |

The builder had 0.2 points more late calls in each pair, which we did not trace.
