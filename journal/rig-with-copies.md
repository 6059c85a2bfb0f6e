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

