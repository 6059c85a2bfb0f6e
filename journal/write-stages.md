# A write's stages on a server with 16 copies

**The problem.** On a slice of `peak` at 2,000 with 16 copies, the median write took 2.8 to 4.0 ms, and three writes in four must end within 2. [The rig's entry](rig-with-copies.md) suspected the disk.

**The roofline.** Beside the running slice, a bare overwrite and `fdatasync` took 350 µs, with one writer or three. A hop between polling cores takes about 70 µs, and a write has four. So the floor is about 650 µs.

## The trace

"Add a trace of a write's stages, and switches to time" has `trial/tr.py`, which joins the clock readings of all processes, and reads each thread's time on and waiting for a CPU.
All runs here last 4 s, with a tenth of the keys, on 32-vCPU guests with one virtual disk and ext4 without a journal. Each figure is of one run, and 0.4% of steal adds a millisecond, so small differences mean nothing.

These are medians and 90th percentiles in µs. All but the first column have [a longer grace](three-logs.md).

| stage | at the start, with 1.7% stolen | rounds that go at once | all threads that wake are real-time, as a bound | the cores take the turn after a flush |
|---|---|---|---|---|
| the writer's gate | 592 / 1,057 | 15 / 822 | 12 / 21 | |
| the write waits for its round | 431 / 2,266 | 32 / 64 | 36 / 753 | 29 / 50 |
| it waits for the leader's log thread | 305 / 1,471 | 524 / 1,412 | 431 / 887 | 314 / 877 |
| that writes and flushes | 638 / 1,496 | 464 / 927 | 391 / 605 | 372 / 741 |
| it reaches a follower's engine | 377 / 1,265 | 262 / 786 | 150 / 236 | 203 / 572 |
| it waits for that log thread | 517 / 1,781 | 187 / 747 | 72 / 418 | 108 / 509 |
| that writes and flushes | 668 / 1,508 | 497 / 1,028 | 418 / 653 | 410 / 732 |
| from the round until the commit | 2,629 / 4,490 | 1,816 / 3,157 | 1,115 / 1,596 | 1,366 / 2,277 |
| all | 4,329 | 2,256 | 1,570 | 1,697 |

The request, its handler and the answer add about 220 µs. The last column also had short time slices and no lingering, which changed nothing.
So the flush itself is near its floor. The time goes to two queues.

1. **The CPUs.** The three spare ones were 80 to 90% busy, and each store thread waited for one as long as it ran. The log's thread ran the engine after each flush. That held up its next flush, and when it was preempted it held the engine's lock.
   Such a turn also counted as long, which keeps the polling cores away for ten times as long, and so moved still more work to the spare CPUs.
2. **The log's thread.** It flushed 800 to 1,000 stamps a second, nearly one for each batch, for shards that it only follows. Their other two disks are quick, so it was always the late one, and its leader asked all three for stamps.

And the writer's gate gathers writes for up to 1 ms once saves take an eighth of their timeout, which makes a slow spell slower.

## What was tried

Each was on top of the longer grace and rounds that go at once, unless it says otherwise.

| | median write, µs | writes within 2 ms, % | all calls, % |
|---|---|---|---|
| before | 2,335 | 34 | 99.84 |
| **a polling core takes the turn after a flush** | **1,599** | **75** | **99.94** |
| a turn counts as long from 3 ms, and not from 300 µs | 1,975 | 52 | 99.88 |
| time slices of 100 µs for the threads that wake, and no lingering | 2,255 | 37 | 99.85 |
| those slices, with the cores' turn | 1,687 | 71 | 99.93 |
| the copies' thread under `SCHED_IDLE`, with the cores' turn | 1,951 | 54 | 99.89 |
| that thread yields after each copy, with the cores' turn and the slices | 1,855 | 61 | 99.90 |
| a stamp is asked for only once its log is flushed and the entry is still not committed, with the same | 2,007 | 50 | 99.88 |
| a grace of eight flushes, with the same | 1,871 | 58 | 99.90 |
| real-time threads, while rounds still waited | 1,607 | 76 | 99.94 |
| no stamp at all, which is unsafe, at the start and with 0.8% stolen | 2,047 | 48 | 99.87 |

The cores' turn is kept. It has the conditions of [lingering](log-flush.md), and the log's thread takes the turn itself if the cores have not begun its last. Real-time priority needs a privilege, and would have to cover floating cores, which run users' handlers.

## Whose stamps wait

A leader made one decision for its whole shard. But a stamp commits nothing if its log is the last, and it costs what a flush takes on its own disk. `replica/laggard.rs` now decides for each replica by that disk's flush time, and counts no lag for the one that was last.
The price is one grace, of at most 4 ms, for the first write after one of the other two dies.

These are of "Let the trial's script take its variants as arguments", with at most 0.1% stolen unless it says otherwise. Each cell has the median write in µs, and the share within 2 ms.

| | one decision | one for each replica |
|---|---|---|
| the slice, and the log's thread takes the turn | 2,751; 16% | 1,743; 68% |
| the slice, and the cores do | 2,063; 46% | **1,647; 75%** and **1,895; 58%** |
| that, with real-time threads and 0.4% stolen | | 1,703; 69% |
| the cluster of 8 at 1,400, and the log's thread takes the turn | | 1,647; 70% |
| that, and the cores do | | **1,455; 84%** |

The first table of trials had 75% with the cores' turn alone, on another guest, so guests differ by as much as these changes gain.

## What is still missed

- **Three writes in four is reached only in the better runs.** With 0.7, 1.4 and 1.9% stolen, 45, 12 and 16% were in time.
- The server still flushed 1,050 stamps a second, so we cannot show that the new rule gains in the way that it was meant to. We guess that the far servers, whose CPUs are 95% busy, often are late by over its grace.
- In half of the quiet runs 0.1 to 0.3% of the writes took over 10 ms, where 0.1% may. The disk's discards and the start of a new log file are suspects.
- The cluster kept 99.79% of all calls in time, with the cores' turn and without. Writes are only a fifth of its misses.
- The overloaded `writes` slice saved 84% within 10 ms without the cores' turn and 89% with it. With every save stamped and rounds that wait, as before format 13, it saved 91%. Those are single runs, and within that workload's spread.
- Nothing was timed with a dead replica.

## Wrong guesses

- **That each flush converts an extent or commits a journal.** An append does cost twice an overwrite here, but the log already writes over its filler. `O_DIRECT` with `O_DSYNC` gained 20 µs of 350.
- **That the copies' thread stood in the log's way.** It takes 30 to 44% of a CPU, but no way of making it give way showed a gain. Its cost was not cut.
- **That a late follower would hear of the commit before its own flush ended,** and so could skip the stamp by itself. It flushed as many as before.

## Not built, or not kept

- Judging a turn by its CPU time, so that a preempted one keeps no core away. "Judge an engine's turn by its CPU time" has it. It was not timed, and the cores' turn had already cut long turns from 150 a second to 45.
- A stamp's flush beside the next batch's, on a second thread. It would help while a replica is dead, but the stamp may be opened only between batches, and both simulated disks would need it too.
- Fewer wake-ups on a floating server. A quarter of such a follower's CPU goes to switching threads.
