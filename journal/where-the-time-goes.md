# Where the time goes

The main job is `peak`: 2,000 pages a second for each of 1,000 servers, with 16 copies of each shard. The first tables are of `2228e3cb`, and [the last](#after-the-changes) is of `f02c7797`. Times are in µs.

**The full size is simulated.** No 16,000 real cores can be had. So 1,000 servers and 2,000 builders run the real protocol, scheduler and store under a simulated clock, at the costs that a real server showed. One real server, one real builder and a real cluster of eight stand beside it. All real runs are ordinary builds on 32-vCPU AMD EPYC guests.

## The table

| | the floor | half | 90% | 99% | 99.9% | calls in 2 ms, % |
|---|---|---|---|---|---|---|
| **1,000 simulated servers** | | | | | | 99.877 |
| a page | 700, or 1,070 with a write | 1,639 | | 2,767 | 3,279 | |
| a read | 395 | 680 | 978 | 1,365 | | |
| a ranking call | 530 | 857 | 1,157 | 1,555 | | 99.908 |
| a write | 1,070 | 1,887 | 2,313 | 2,815 | | 65 |
| **one real server,** with a tenth of the keys | | | | | | 99.894 |
| a call | 168, bare UDP's median at this load | 172 | 393 | 715 | 2,063 | |
| a write | 650 | 1,583 | | 5,983 | 11,007 | 77 |
| **one real builder,** at 1,000 pages a second | | | | | | 99.947 |
| a page | 700 | 867 | | 1,799 | 2,527 | |
| a call | 395 | 439 | 719 | 1,175 | 1,903 | |
| **eight real servers** of two cores, three copies, at 1,400 | | | | | | 99.965 |
| a page | | 943 | | 2,751 | 4,415 | |
| a call | | 461 | 727 | 1,167 | 1,703 | |
| a write | 650 | 1,143 | | 2,927 | 4,415 | |

Each is one run, the real ones with at most 0.01% of the time stolen by the hypervisor. In the simulated fleet, half of all calls end within 703, 90% within about 1,010 and 99% within 1,463, and the median page's last call ends at 1,639. So a page's long tail is about 600, and where a page has a write, which half do, that write ends last.

The largest real cluster had [64 machines](sixty-four-machines-with-copies.md), as of `93a2f84c`. They had two cores each and a tunnel for a network, and were judged at 25 ms. With three copies they kept 91 to 95% of the goodput of four, and with 16 copies 46 to 48%, because sends filled their cores.

**How the floors were counted.** A stage's floor is its cost with no queue, at the measured costs: 21.8 for a send, 3.85 for a receive, 0.93 to make a call, 41 to wake a thread, 370 for a flush and 25 for the wire. A page's is 280 to make 300 calls, 310 for their bytes on a link of 10 Gbit/s, and a round trip. A real write's is [one flush and four hops](write-stages.md); the simulated one adds the making of its page. The costs are those of [a quiet slice at 1,200](final-figures.md), with 18.68% of its cores in handlers and 25.92% in the transport.

## The stages, on 1,000 simulated servers

"Late" is the mean of the writes over 2 ms, or of the slowest 1% of the other calls.

| a write | floor | half | 90% | 99% | late |
|---|---|---|---|---|---|
| its page is made | 280 | 280 | 280 | 280 | 278 |
| the builder's lane, the links and any grant | 50 | 121 | 370 | 595 | 235 |
| it waits for a core, and the engine has it | 45 | 93 | 164 | 310 | 108 |
| the append reaches a follower's log | 95 | 188 | 344 | 602 | 243 |
| one log ends the flush under way, and then its own | 450 | 653 | 1,014 | 1,405 | 799 |
| (from the leader's save until the third log has it) | 545 | 1,044 | 1,400 | 1,794 | 1,292 |
| the last acknowledgement, and the commit | 95 | 171 | 300 | 462 | 212 |
| the answer's way back | 55 | 55 | 101 | 195 | 70 |

| a read | floor | half | 90% | 99% | late | a ranking call: floor | half | 90% | 99% | late |
|---|---|---|---|---|---|---|---|---|---|---|
| its page is made | 280 | 280 | 280 | 280 | 284 | 280 | 280 | 280 | 280 | 307 |
| the lane, pacing or a grant, and the links | 50 | 176 | 436 | 769 | 847 | 160 | 372 | 597 | 967 | 1,061 |
| it waits for a core | 4 | 69 | 190 | 381 | 173 | 4 | 60 | 156 | 332 | 177 |
| its handler | 4 | 4 | 4 | 4 | 4 | 31 | 31 | 68 | 152 | 47 |
| the answer's way back | 55 | 89 | 151 | 298 | 168 | 55 | 67 | 131 | 227 | 133 |

## The stages, on real hosts

The traces ran on the machine that also builds, so their medians mean more than their tails. Cells are the median and the 90th percentile.

| a write | floor | one server, `peak`, 16 copies | one server, `writes` |
|---|---|---|---|
| the writer's gate | 0 | 19 / 45 | 7 / 2,276 |
| it reaches the server, and the engine | 70 | 50 + 49 / 182 + 119 | 50 + 33 / 433 + 219 |
| it waits for its round | 0 | 40 / 85 | 810 / 2,078 |
| it waits for the leader's log | 0 | 333 / 1,536 | 230 / 843 |
| which writes and flushes | 350 | 357 / 1,077 | 424 / 1,045 |
| meanwhile it reaches a follower | 70 | 175 / 616 | 526 / 1,262 |
| waits for that log | 0 | 131 / 773 | 195 / 850 |
| which writes and flushes | 350 | 380 / 935 | 499 / 1,156 |
| (from the round until two logs have it) | 420 | 836 / 1,809 | 1,232 / 2,148 |
| (until three have) | 420 | 1,394 / 3,588 | 1,853 / 3,309 |
| (until the commit) | 490 | 1,615 / 3,779 | 2,889 / 4,987 |
| the answer | 70 | 89 / 172 | 212 / 527 |
| all | 650 | 1,978 / 4,533 | 4,721 / 9,025 |

A real server's median read takes 160. Of all calls, the median leaves its generator 15 late and waits 42 for a core; at the 99th percentile those are 123 and 218 of 715.

A real builder with three copies spends 246 on a median page before its last call is handed over: 25 to start, 32 for the ranking calls, 26 to add 270 reads, 52 for drafts, 15 for writes, 49 to choose servers and 47 to hand over. A lone page's ranking bytes leave at 100 to 250, its reads at 300 to 500, and their answers come at 500 to 750.

## What the machines were doing

| % | computing: handlers | sending and receiving | waiting for work | the links, in and out |
|---|---|---|---|---|
| the simulated servers' cores | 31.1 | 46.5 | 22.4 | 61, 59 |
| one real server's | 28.3 | 36.1 | 35.6 | 62, 60 |
| one real builder's | | 21.6 | 78.4 | 29, 30 |
| the eight real servers' | 18.3 | 16.5 | 65.2 | 5, 5 |

No polling core waits for the disk. The store's threads do, and they run on the spare CPUs, which a slice's server shares with both of its followers. These are the kernel's counts in the same run as the table, in % of one CPU.

| thread | running | waiting for a CPU | asleep, or waiting for the disk |
|---|---|---|---|
| the server's log | 34 | 27 | 39 |
| its copies | 24 | 22 | 54 |
| its timers | 2 | 6 | 92 |
| each follower's log | 20 | 23 | 57 |
| each follower's two cores, together | 26 | 34 | |

So the store adds 0.6 of a CPU to the server's 16. In the trace, the server's log flushed 1,220 batches a second for 278 each, and 777 stamps for 200 each: it was in a flush for half of the time.

A profile of a server with three copies, in points of its cores: the kernel's sends 27.5, the workload's own spinning 20.6, receives and the loop 8, the protocol 8.1, look-ups and the rest of the handlers 6.1, the store's engines 4.2 and encryption 2.3.

## Why the last were last

- **Writes wait for the slowest of three logs.** No machine was slower and there was no fault. A late simulated write is 358 over the mean. Of that, 220 is the third log, which is nearly always in another flush, 63 a grant and 54 the last acknowledgement. Writes are 0.24% of the calls, and two thirds of the misses.
- **On a real server the store's threads also wait for a CPU,** about as long as they run. The third log comes 560 after the second.
- **Under many writes, rounds wait for rounds.** One takes 2,900, and only two may be under way. About 1,000 of it lies after the third flush, while engines apply entries.
- **The slowest reads and ranking calls wait at their own builder.** That is 620 to 660 of the 810 to 865 by which they pass the mean. A page holds the link for 300 each way, and pages come at random. On a real builder nearly all late calls are in pile-ups of six pages or more.
- **The hypervisor outweighs all of these.** The same real server kept 99.92% in time with 0.07% stolen, 99.52% with 1.6%, and 83 to 86% with 6%.

## After the changes

This is `f02c7797`, with [a prompter log](prompt-log.md), [more rounds of writes](many-writes.md) and [a page's writes first](a-page-in-parts.md), on another guest. The stages were not traced again. The simulated run is at that guest's costs, 18.6% in handlers and 26.5% in the transport, which are within a point of the first table's. It includes a change of rig, which hands a page over in parts. The server's and the builder's rows are their median runs of five by calls in time.

| | the floor | half | 90% | 99% | 99.9% | calls in 2 ms, % | handlers, transport and waiting, % |
|---|---|---|---|---|---|---|---|
| **1,000 simulated servers** | | | | | | 99.895 | 31.0, 46.9, 22.2 |
| a page | 700, or 1,070 with a write | 1,535 | | 2,671 | 3,199 | | |
| a call | 395 | 715 | 999 | 1,455 | 2,015 | | |
| a write | 1,070 | 1,759 | | 2,687 | 3,151 | 77 | |
| **one real server,** with all its keys | | | | | | 99.916 | 29.7, 37.2, 33.0 |
| a call | 168 | 180 | 373 | 651 | 1,863 | | |
| a write | 650 | 1,575 | | 5,855 | 9,215 | 71 | |
| **one real builder** | | | | | | 99.992 | 0, 24.4, 75.6 |
| a call | 395 | 457 | | 1,191 | 1,631 | | |
| a page, in a sixth run that kept 99.885% | 700 | 895 | | 1,903 | 3,759 | | |
| **eight real servers,** at 1,400 | | | | | | 99.779 | 20.2, 21.2, 58.5 |
| a page | | 1,271 | | 4,031 | 6,111 | | |
| a call | | 571 | 919 | 1,495 | 2,335 | | |
| a write | 650 | 1,559 | | 3,919 | 5,439 | | |
| **one real server on `writes`:** a write | 650 | 2,447 | | 6,207 | 8,575 | | 21.2, 40.7, 38.1 |

The guests differ by more than the changes do, so the two tables do not compare the commits. On one guest, in turn, the cluster kept 99.78 and 99.93% before, and 99.87 and 99.92% with most of the changes.

In one more run with a tenth of the keys, the server's log ran for 23% of a CPU and waited for one for 5%, where it had waited 27%. That wait moved to the others: the copies' thread ran for 20% and waited 44%, and each follower's cores ran for 24% and waited 65%. The thread that keeps a CPU awake ran for 74%, and the first table's run had counted none.

### The two commits in turn

These are four alternating pairs on one more guest, of `2228e3cb` and of `97f39f8f`, which also has [the mended ration](bugs/a-rationed-fill-begins-again.md). Runs last 3 or 4 s, and those of `faults` 20. The earlier commit's first two rounds had 0.2 to 1.0% of steal. The later one's first had up to 0.2%, and 3% on `hot-cpu`. All others had at most 0.1%, so only the last two pairs are even.

| | before | after |
|---|---|---|
| the server with 16 copies and a tenth of the keys: % in time | 99.80, 99.88, 99.97, 99.92 | 99.93, 99.98, 99.93, 99.95 |
| its runs that held the SLO | the last two | the last three |
| its median write | 2,639, 1,927, 1,319, 1,751 | 1,607, 1,215, 1,583, 1,535 |
| its median call | 261, 273, 153, 197 | 301, 164, 279, 265 |
| the cluster of 8 at 1,400: % in time | 99.78, 99.76, 99.92, 99.74 | 99.87, 99.96, 99.93, 99.97 |
| its median write | 1,647, 1,687, 1,239, 1,519 | 1,375, 1,183, 1,223, 1,199 |
| `hot-cpu`: % in time | 93.4, 93.7, 95.8, 95.0 | 87.1, 97.8, 96.2, 97.2 |
| `faults`: the longest gap, ms | 66, 68, 26, 39 | 39, 86, 54, 31 |

So the cluster gains in each pair, and the lone server by no more than its runs differ. Its median call was slower in three pairs, which we have not traced.

### What stands in the way

- **A write at the target still takes 2.4 times its floor,** and three in ten are late. That is 0.07 of the 0.1 points that may be missed. The log now gets a CPU, but a slice's three voters still share three CPUs and one disk.
- **Single pauses decide a server's run.** Four of five runs missed. Two kept 99.92% in time and missed on pages, with 98.8 and 98.4%. In the others, 471 and 12,348 admitted calls were refused for waiting too long, with only 0.21 and 0.06% stolen. We did not find what stopped those cores.
- **With three copies the cores are full:** 86 to 91%, of which 56 to 60 points are the transport, at 1.38 calls a send. Bare UDP's transport takes 52.
- **On `writes` the rig's builders are 87 to 100% busy,** so that rig cannot show what the server would do at twice the rate.
- **The refill of an emptied server stops writes for about 55 ms** on a disk that eight servers share. We judge that by when the gaps came, and did not trace them.
- **Against `0d5881fc`,** `hot-cpu` and the cluster's worst service are [worse in each of three pairs](../docs/results.md#against-an-earlier-release). That was not bisected.

The fixes between `2eaeb485` and `2228e3cb` cost nothing that three alternating pairs could show, on `writes`, `faults`, the builder or either slice.
