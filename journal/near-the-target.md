# Near the target

**The problem.** [The slice with 16 copies](rig-with-copies.md) missed the SLO in three ways: late writes, spells of overload, and CPU. This entry has the runs that followed the mends. The target is still missed.

Runs are of `peak` at 2,000 for 5 s, with 16 copies and bundles, on 32-vCPU EPYC guests under Firecracker. A guest was not used if spinning on all its cores showed over 1.5 to 4% of steal, which turned away one of eight. Steal changes from minute to minute all the same.

## The disk is not most of a write

The guests have ext4 without a journal, on one virtio queue whose interrupt goes to a spare core. These are medians, in µs, of a flushed write of 4 KB.

| | append | overwrite | direct overwrite |
|---|---|---|---|
| idle, one writer | 311 | 219 | 199 |
| idle, three | 624 | 266 | 278 |
| beside a slice, one | 730 | 337 | 318 |

The device took 80 µs for a write and 60 for a flush, and no request took over 2.8 ms in two traced runs. A write took 3 ms. The three spare cores were 70 to 90% busy, and each store thread waited for a core about as long as it ran, or longer. So the gain came from fewer changes of thread. Logs that overwrite blocks which are written already might halve a flush, and were not tried.

## All the keys

| commit | calls in 2 ms, % | writes in 2 ms, % | median write, µs | CPU, % | steal, % | |
|---|---|---|---|---|---|---|
| `cfc97f4a`, before the mends | 1.75, 19.02, 12.15, 68.48 | 0 | | | 36, 11, 16, 5 | spoilt |
| | 99.80, 99.80 | 16, 17 | 2,975, 2,863 | 67.7, 73.4 | 0.06, 0.29 | the first beside the disk's probe |
| `69991343`: quicker writes, huge pages, answers kept in one send | 99.87, 97.12, 99.92 | 46, 57, 69 | 2,095, 1,863, 1,711 | 70.8, 74.4, 68.9 | 0.08, 0.04, 0.04 | the second had spells, and the third held |
| `2d688e34`: the link's queue mended | 99.85, 99.83, 99.79, 99.86, 99.92 | 40, 50, 64, 66, 68 | 2,223, 1,999, 1,775, 1,743, 1,719 | 71.4, 73.8, 70.4, 70.0, 70.6 | 0.09, 0.18, 0.03, 0.04, 0.01 | the last held |
| the same, with a trace | 99.79, 99.90, 99.85 | | | 74, 71, 74 | 0.75, 0.04, 0.35 | |
| on another guest | 99.83, 99.88, 99.86, 99.73, 99.88 | | | 73 to 74 | 0.15 to 0.40 | |

Only the three runs of `69991343` and the second quiet one of `cfc97f4a` shared a guest. Since the slice did not hold, the fleet was not simulated at the costs of these runs.

## A tenth of the keys

| commit | calls in 2 ms, % | long spells | held |
|---|---|---|---|
| `69991343` | 94.89, 98.12, 99.88, 99.93, 99.93 | 2 | 1 |
| with the neighbours' thread moved | 99.91, 94.67, 99.96 | 1 | 2 |
| `2d688e34` | 99.93, 99.92, 99.93, 99.93 | 0 | 2 |
| with that thread moved | 99.93, 99.90, 99.94, 99.92 | 0 | 2 |

So [the mend of the link's queue](spells.md) took long spells from 4 runs of 11 to none of 21. A provoked stop of 5 ms still leaves one of 20 to 50 ms.

## What spoils a run now

1. **Writes, under any steal.** About 70% end within 2 ms with none, 37 to 64% at 0.4 to 0.7% of steal, and 12% at 1.4. They need 60.
2. **Writes over 10 ms.** Eight of a run's 7,200 fail it, as in 5 of 13 runs. We did not find their cause.
3. **A stop of a few milliseconds** makes about 5,000 calls late, where 3,000 are allowed. In the one that was traced, ten of the server's cores and nine of the builders' were off their CPUs together, for 2 to 2.7 ms. We take that for the hypervisor.

## The other rigs

These ran in turn.

| | `cfc97f4a` | `69991343` |
|---|---|---|
| builder with 16 copies: worst service, % | 100, 99.99 | 99.94, 99.96 |
| cluster of 8 at 1,400: calls in 2 ms, % | 99.87, 99.87 | 99.89, 99.94 |
| its worst service | 99.86, 99.82 | 99.56, 99.86 |
| its writes in 2 ms, % | 69, 68 | 85, 88 |
| its transport, % of the cores | 18.7, 18.3 | 19.7, 19.2 |
| `writes` slice, which is overloaded: writes in 10 ms, % | 87.9, 75.4, 96.4 | 92.3, 88.0, 92.5 |

## The rig's own fault

Two of the spoilt runs reported 2 and 1,360 wrong answers, whose examples we did not keep. On a starved machine we got 456, and the examples were all of neighbours' writes that "never ended". Those have 500 ms, and the history was read after 50. The rig now waits for them. Nothing that is timed has changed.

## Wrong guesses

- **That the rig's neighbours slow the writes.** Their thread takes 30% of a spare core. On the builders' cores, 68 to 74% of writes ended within 2 ms, against 69 to 74, and the server's CPU rose by 2 points. It stays where it was.
- **That spells came from the hottest key,** since they did not follow the load. A run had at most 8 hot answers.
- **That discards made the slowest writes.** There are 45 a second, and they take 0.1 ms.
- **That the stops came from the guest's first touch of its memory.** The traced one came after 90 GB had been touched twice.

## On a noisy guest

A last guest had 2 to 4.4% of steal, so these are not in the results.

- The slice with a tenth of the keys kept 95.86, 94.02 and 92.79% of calls in time, and its median write took 5 ms.
- With four pages open, a batched method served 526 and 522 pages a second, with a p99 of 8.7 and 9.0 ms and 2.4 ms of CPU each. Hand-batched tonic served 535 and 534, with 9.9 and 10.5 ms and 2.1.
- The feed's median page from Go took 11.5, 11.3 and 11.7 ms by the page method, and 10.7, 11.8 and 11.0 on stock gRPC. That misses the aim of 0.7. All processes took 31 to 32 ms of CPU for it, against 37 to 39.
- From Python it took 13 ms and 31 to 34 of CPU. Stock gRPC was overloaded at that rate, with 120 ms and 88.
