# The log's thread goes first

**The problem.** On a slice of `peak` with 16 copies the median write took 1,600 to 1,900 µs, where [the floor](write-stages.md) is 650. Late writes alone spent the SLO's allowance. We aimed at 1,300, with 90% within 2 ms and 99.9% within 10. **That was reached only in some runs on one guest, and is not shown on a quiet one.**

## The method

`trial/tr.py` of "Let the trial switch back to ordinary priorities" joins the clock readings of all processes. It switches its variants every 100 ms within one run, scheduling policies included. Runs last 18 to 24 s with a tenth of the keys, which gives a variant about 4,000 writes.
All ran on 32-vCPU guests with Linux 7.3, one virtual disk and ext4 without a journal. Unless it says otherwise, the guest also ran compilers at the lowest priority, and the build had no link-time optimisation. Such a guest's speed moved by a third from one run to the next, so **only the rows of one block can be compared.** Cells are the median and the 90th percentile, in µs.

## Where the time went

| stage | before | the log's thread goes first |
|---|---|---|
| the gate, the request, and the leader's engine | 126 | 127 |
| it waits for the leader's log thread | 162 / 758 | 121 / 475 |
| that writes and flushes | 265 / 633 | 227 / 439 |
| it reaches a follower's engine | 157 / 459 | 159 / 490 |
| it waits for that log thread | 98 / 542 | 49 / 331 |
| that writes and flushes | 334 / 708 | 293 / 498 |
| from the leader's save until the second log has it | 641 / 1,189 | 544 / 902 |
| until the third has | 1,018 / 2,201 | 762 / 1,397 |
| from then until the commit | 157 / 341 | 165 / 472 |
| the answer | 71 / 130 | 73 / 130 |
| all | 1,458 / 2,674 | 1,236 / 2,006 |

The first row is a sum of medians. In the second column the followers' cores had short slices too.

The leader's log was the last in only a seventh to a fifth of the writes. A follower sleeps four or five times on a write's way: for the append, for the save, for the data, often for the inode, and for the flush. Each thread on the three spare CPUs waited for one about as long as it ran. A write waits for two followers, so most writes met one long wait.

## Priorities

A *short slice* is 100 µs, by `sched_setattr`. A thread with a shorter slice than the running one's may take its CPU on waking, but only while it has had less than its share. A lower niceness raises that share.

| | a write | within 2 ms, % |
|---|---|---|
| before | 1,458 / 2,674 | 77 |
| short slices for the logs' threads | 1,351 / 2,255 | 85 |
| and for the followers' cores and the timers | 1,328 / 2,383 | 84 |
| and a niceness of −10 for the logs' threads | 1,236 / 2,006 | 90 |
| and for all of those | 1,198 / 1,965 | 91 |

Another run had 1,728 before and 1,436 with all the short slices. [An earlier trial](stamps-and-rests.md) had found no gain in those, on an overloaded guest.

This block is of the ordinary build, on a guest that ran nothing else, with 0.3% stolen. Its flushes took 350 to 470 µs. It has no row without any change.

| | a write | within 2 ms, % |
|---|---|---|
| short slices for the logs' threads | 1,946 / 3,589 | 53 |
| and a niceness of −10 | 2,003 / 3,679 | 50 |
| and both for the timers', links' and engines' threads | 1,916 / 3,253 | 55 |
| and short slices for the followers' cores | 1,782 / 2,995 | 63 |

So the niceness gained nothing there, and the other threads mattered more. In one pair of plain runs on such a guest, the median write took 1,751 before and 1,463 with the log's slice and niceness. The second had 0.7% stolen, and saved only 96.9% of its writes in 10 ms.

**The log's slice and niceness are kept.** The other threads' were not, for want of time to try them under the flood below. They are the next thing to try.

## What it cost a flood

We first let the log's thread go first always. Then three floating servers and their gateways shared four CPUs, and each connection sent one write at a time. These are writes saved a second, in runs that took turns.

| connections | before | always first | first only while writes come apart |
|---|---|---|---|
| 1 | 313, 326, 328 | 375, 466, 336 | 349, 318, 321 |
| 16 | 2,036, 3,128, 2,627 | 2,253, 2,428, 2,607 | 2,756, 2,758, 2,629 |
| 128 | 6,443, 7,119, 6,031 | 5,558, 5,637, 6,413 | 6,840, 6,998, 6,856 |

Three earlier pairs had lost 16 to 22% with 16 connections, and 32 to 48% with 128. The guest was very crowded, and the last column also has the other changes of that day.
We take the cause to be that a thread which starts at once makes smaller batches, and takes their cost from the cores. So `precedence.rs` gives the priority up while the mean batch has over 2.5 entries. A follower on `peak` has about 1.4. A host whose pinned cores poll keeps it, since those lose nothing.

## An idle thread in place of lingering

The log's thread [spun for its next batch](log-flush.md#in-the-server). With a raised priority that would stand in others' way. It now sleeps, and the [spinner that keeps a page's CPU awake](awake-callers.md) does the same for it, for 10 ms after each batch. The trial had 12.

| | the slice | the cluster of 8, with 1.6% stolen |
|---|---|---|
| it spins | 1,095 / 2,421 | 2,337 / 6,336 |
| it sleeps | 1,118 / 2,433 | 2,701 / 6,581 |
| **it sleeps, and an idle thread spins** | 1,099 / 2,416 | **2,175 / 5,021** |

A thread that wanders can so keep several spare CPUs awake, and at most as many as the host has cores.

## What lost

Each is on top of the log's priority, and is given against the row without it in the same run.

| | the median write, µs | why it was not built |
|---|---|---|
| no stamp but the timer's, as a bound | −42, −58, +10; +17 on the quiet guest | They are asked for by the shards that the server only follows, whose third log is on a full CPU. There they do help. |
| two flushes in flight | +73; +107 on the quiet guest | See below. |
| direct writes of 512-byte sectors | −43 | A batch took as long as before, so that may be chance. |
| news of a commit waits for the next append or tick | −25, +24 | It makes followers staler. |
| a follower wakes its log's thread only after the engine's turn | +33 | |
| a link does not space its small frames | +11 | |
| long slices for the copies' thread | 0 | |
| that thread under `SCHED_IDLE` | −43 | It can starve. |

**Two flushes in flight** halve the late writes of the simulated fleet, whose logs are 85% busy and whose disks overlap flushes at no cost. "Try direct writes, and two flushes in flight as an unsafe bound" has a second thread that writes while the first flushes. On the quiet guest the wait for the leader's log thread fell from 173 to 60 µs, but a flush rose from 376 to 450, and the followers' cores waited longer for a CPU.
That trial is not safe. Each batch would have to say which flush had ended before it was written, and a start would have to cut off a whole batch that follows a torn one, before the library reads on past it. Salvage and the scrub go by the same rule. We did not risk that for a gain that only the simulator shows, so **the simulated fleet gains nothing from this entry.**

## The writes over 10 ms

**Their cause on a quiet guest is still not shown.** A new log file is not it: that batch takes 1.5 ms, with three flushes. In one run with nothing stolen, every batch of over 3 ms was a single slow `fdatasync`, and no write took 10 ms.
On `writes`, with 2.2% stolen, the device took 2 to 4 ms to discard each 8 MiB of a replaced snapshot, and up to 2 ms for the one block of a replaced file of records.

## Wrong guesses

- **That the server's 750 to 1,000 stamps a second were the largest cost.** They hold up the leader's log, which is seldom the last.
- **That a priority is free,** since the thread mostly waits for the disk. No workload of the rigs showed the flood's loss.
- **That compilers under `SCHED_IDLE` leave a run alone.** With the kernel's groups for sessions they took over half of its spare CPUs, until the run had a heavier group.

Threads also waited while a fifth of the spare CPUs' time was idle. We guess that the kernel gives up its search for an idle CPU when most of the others poll.
