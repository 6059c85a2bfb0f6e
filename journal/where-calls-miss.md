# Where calls miss 2 ms

**The problem.** A report said that 98.7% of calls were in time, and not which were late. Several redesigns were about to start, and each needed to know
whether it was aimed at the misses. This page has what a quiet machine showed, and what each redesign then gained.

**The method.** Commits ran in turn, three times each, for 3 or 4 s (20 s on `faults`), on 32-vCPU AMD EPYC guests. Each table row is from one guest, and rows are from different ones.
On the one where we searched, bare UDP held about 2,000 pages a second and collapsed at 2,400, and it collapsed at 3,000 on another. So the pace is about 0.65.
Misses are given **in each million of all calls**, where the SLO allows 1,000. They follow from the report's `services` and `writes_within_slo`.

## At the start, `5593d6e`

| | calls in time, % | writes | ranking | reads | what that meant |
|---|---|---|---|---|---|
| `steady`, slice at 1,200 | 99.88, 99.74, 99.92 | 1,138 | 0 | 25 | only writes missed |
| `peak-thirds`, cluster of 8 at 2,000 | 99.80, 95.18, 99.71 | 1,725 | 186 | 66 | the same |
| `peak`, cluster of 8 at 1,600 | 98.67, 96.72, 98.68 | 2,002 | 4,705 | 6,624 | pages that coincide, and writes |
| `peak`, builder at 1,000 | 97.94, 98.27, 98.90 | 623 | 4,740 | 15,269 | half of the median passed before a page was handed over |
| `peak`, slice at 2,000 | 72.6, 72.2, 66.1 | | | | the cores were 95% busy |

The misses are those of the first run. We had expected ranking calls to lead everywhere. But writes are 0.24% of the calls, and their median was near or over 2 ms,
so they alone used up the allowance. On the page rigs the worst tenth of a run had about 30% of the misses, with no stalls or steal: that is queueing, and not noise.

**Bare UDP misses on the builder too.** With 13 cores and no protocol it kept 99.49, 99.44 and 99.27% at 1,000 pages a second on one guest, and 98.19, 98.99 and 97.44% on another.
At 500 it kept 99.91 to 100%, where we kept 98.9 to 99.3%. Clock readings inside a page put the tail between a lane's getting a call and sending it:
about 200 µs at the median and 1,000 at p99. The played servers added about 300 µs at every quantile.

## What each change gained

| change | row | without | with |
|---|---|---|---|
| played servers do not defer | builder, % | 96.35, 97.14, 97.50 | 96.20, 96.60, 97.46 |
| | the same, each core losing a tenth | 52.6, 70.8, 52.6 | 81.4, 79.7, 82.9 |
| brief reads and the lean wire | `steady` at 1,200, % of the cores; bare UDP has 38 to 40 | 77, 68, 71 | 66, 68, 61 |
| | `peak` at 1,200 with noise, % | 92.2, 97.8, 94.5 | 98.1, 97.4, 98.5 |
| one flush | a lone write, µs; the floor is 335 to 397 | 1,317, 1,253, 1,285 | 967, 1,121, 1,024 |
| replication in notes | the same | the same | 1,094, 1,238, 1,108 |
| | CPU for a write under load, µs | 203, 189, 188 | 144, 151, 147 |
| one flush, brief reads and the lean wire | `peak-thirds`, % | 99.61, 99.37, 99.61 | 99.95, 99.93, 99.98 |
| those, and batches | cluster at 1,600, % | 93.09, 97.94, 96.04 | 99.53, 99.80, 99.85 |
| | builder, % | 96.94, 97.61, 96.99 | 98.33, 98.51, 99.43 |
| detours round stalled lanes | `steady` at 1,000 with noise, % | 98.48, and two runs with steal | 99.79, 99.83, 99.73 |
| granted bytes go before later pages' reads | builder, ranking's misses | 2,086, 2,722, 1,348 | 992, 455, 530 |
| | builder, % | 98.41, 98.29, 99.31 | 98.40, 99.18, 99.03 |
| sends spread evenly over lanes | builder, %, median of six | 99.1 | 99.0 |
| hot keys | `peak`, slice at 1,400, % | 99.97, 99.95, 99.95 | 99.97, 99.98, 99.92 |
| one controller, as first merged | `swamped`, slice at 2,000, % | 38.3, 41.6, 45.5 | **34.1, 32.4, 39.3** |
| | its timeouts, % | 0.04, 0.01, 0.05 | **0.50, 0.79, 0.16** |

Retesting only mild cutoffs then took those timeouts to 0.24, 0.22 and 0.17%, with 32.2, 32.9 and 34.8% in time. In turn with it `5593d6e` had 0.05, 0.07 and 0.02%.

All of them together, at `c3d0215e`, took a server's CPU at 1,200 from 1.78 times bare UDP's to 1.60 on sockets, and from 1.45 to 1.24 on the direct path.

## After `f7a83ed5`

Against `67ca83f`, that commit had one regression that we had not known of. On `contended` the worst neighbour fell from 99.80% to 98.64%, in one quiet run of each.

| change | row | without | with |
|---|---|---|---|
| requests made by the host's cores, and a cheaper hand-over | builder, % | 96.18, 98.79, 98.77 | 97.89, 98.96, 99.32 |
| those, and pages on the host's cores, which help each other | builder, % | 98.74, 98.32, 98.19 | 99.11, 98.77, 98.85 |
| **the rig:** played servers use brief reads | builder, % | 99.11, 98.77, 98.85 | 99.10, 99.37, 99.66 |
| the help alone | builder, % | 98.77, 98.68, 98.78 | 99.10, 99.37, 99.66 |
| ranking calls as a first round | builder, ranking's misses | 2,344, 1,464, 810 | 826, 663, 1,175 |
| requests made by the host's cores, alone | builder, median in µs | 815, 827, 811 | 751, 759, 759 |
| runs of a batch's reads, on one lane | cluster at 1,600, % | 99.74, 99.62, 99.57 | 99.82, 99.70, 99.88 |
| | pages a second to four leaves; batched tonic has 543 | 446, 458, 470 | 487, 495, 505 |
| floating threads that wake apart | a page to four leaves, median in ms | 7.58, 7.23, 7.21 | 3.42, 3.10, 2.81 |
| the new shedding, as tried at `5466f942` | `swamped`, timeouts in % | 0.48, 0.11, 0.33 | under 0.005 |
| | `contended`, worst neighbour, % | 96.95, 98.42, 98.50 | 99.60, 99.86, 99.80 |
| an engine for each group of shards | thousands of writes a second, 8 CPUs, four clients | 78, 84, 93 | 132, 139, 141 |
| leaner gets, with a new table of keys | gateway, gets a second | 5,618, 5,555, 5,545 | 5,933, 5,924, 6,128 |

Two runs eased the rig, to see what is left. With links of 40 Gbit/s the builder went from 98.97, 98.68 and 98.25% to 99.72, 99.38 and 98.95.
With its data folders in memory the cluster went from 99.42, 99.76 and 99.66% to 99.57, 99.91 and 99.95. In the two quiet runs, calls other than writes then missed half as often or less. We do not know why.

**All the changes together cost CPU.** On `peak-thirds` at 3,000, builders went from 61 to 66% busy to 67 to 78%, and two runs of three fell from 99.2% in time to under 97.
We suspected the executor. But on another guest it kept 98.66 and 98.84% in the quiet runs, and tokio's pages 97.33 and 98.25%.

At `5a81cfda` one run of `faults` in three had a gap in writes of 228 ms, with seed 1597898440. It began 2.5 s after the last kill, while that server was still catching up. We did not trace it.

## Under real steal

One guest lost up to 22% of its time throughout a comparison of `5593d6e` and `41fa6e1d`. Bare UDP at 1,200 kept 0% in three runs of six, and 88 to 99% in the others.
No two runs met the same noise, so these show only a direction. Each cell is the steal, and then the calls in time, refused and timed out, in percent.

| | `5593d6e` | `41fa6e1d` |
|---|---|---|
| `steady`, slice at 1,200 | 8.6: 30, 66, 0.7 | 9.4: 47, 33, 5.1 |
| | 6.3: 57, 36, 0.4 | 6.4: 69, 14, 2.5 |
| | 6.9: 51, 43, 0.2 | 3.0: 99.7, 0, 0 |
| `peak`, cluster of 8 at 1,600 | 9.6: 44, 40, 0.3 | 12.6: 70, 8, 1.5 |
| | 8.7: 51, 32, 0.3 | 10.0: 82, 3, 0.4 |
| | 3.9: 94, 0, 0 | 2.0: 99.2, 0, 0 |
| `peak`, slice at 2,000, which is past capacity | 5.4: 46, 46, 0 | 5.0: **18**, 18, 0.8 |
| | 4.4: 43, 47, 0.1 | 4.1: 40, 13, 0.8 |
| | 1.3: 46, 49, 0 | 14.0: 7, 51, 7.2 |

The new controller refuses half as much or less, and more calls time out. Past capacity it answers more calls, and fewer of them in time.
No answer was wrong. With 13% or more stolen, three runs of the new commit and one of the old had an outcome later than 50 ms.

## Gaps in writes

On `faults`, quick failover took the longest gap from 122 to 133 ms down to 35 to 66. Three runs of a later commit then gave 224, 43 and 310, past the promised 200.
The report could not say which fault had done it, so it now has `write_gaps`: each shard's longest gap, with its start.

We had assumed that the gaps were at the failures. Those cost 24 to 29 ms, and at times 42. In nine runs of nine the longest gap came instead within 3 s of the restart
of the server whose disk was emptied: 70, 158 and 54 ms, and after gates had stopped taking a stall for a flood, 30, 35, 35, 55, 110 and 64.
In three runs that logged every suspicion of a peer, none fell in that time. All servers of the rig share one disk and four spare cores, which snapshots then load. That cause is a guess.

## What misled us

- **The slice's generator fills before its server.** At 1,700 pages a second its 13 cores were 97% busy, and 88% of calls were in time. In a run on a faster host
  it was 81% busy, and the SLO held. Read `builder_cpu` before blaming the server.
- **A guest's speed drifts by a tenth within minutes.** The same commit took 67, 66 and 57% of the cores, while bare UDP took 39, 39 and 35. Only ratios to a floor in the same run compare.
- **Real steal is far worse than injected noise.** With 9 to 10% stolen, and the old cutoffs, 47 and 81% of calls were refused while the cores were under half busy.
  A thread that takes a tenth of each core in short stalls cost under 2%.
- **One client hid a gain.** Engines for groups of shards seemed to gain nothing, with 128 writers in one process. Four such processes showed 1.65 times the rate.
- **Two guests seemed to show a regression,** from 54,000 writes a second to 47,000. In turn on one guest, both commits had 44,000 to 49,000.
- **We once reported a regression that was none.** The candidate had branched before batches were merged, and its baseline had them. Compare a branch with its merge base.
