# What a flush of the log costs

**The problem.** On the cluster of 8 at 1,600 pages a second, the median write took 1.7 ms, and 1.07 with the logs on `tmpfs`. Other calls also seemed to miss three times as often with a disk.

## The trace

`trial/ktrace.py` in `12692d75` reads the scheduler's and the block layer's events during that run. The guest has one virtual disk with one queue and no FUA, and ext4 without a journal. The eight logs' threads share four CPUs, one of which takes the disk's interrupts.
These are from the quieter of two runs, on a slow day, when the median write took 2.2 ms.

| for one batch | |
|---|---|
| from waking the log's thread until it sleeps with nothing to do | 1,139 µs; 3,323 at p90 |
| its waits for a CPU | 5.3, of 60 µs each; 283 at p90 |
| of those, after waiting for the disk | 3.7 |
| requests to the device, one after another | a write of the data, mostly one of the inode, and a flush |
| a write request; a flush request | 105 µs; 70 µs |

So wake-ups take as long as the device does. Neither the log's thread nor the kernel's workers were among those that took time from the polling cores.
The inode is written since its time has changed, and ext4 without a journal does that even for `fdatasync`.

**The disk does not make other calls late.** That was our wrong guess, from three runs. With the logs on `tmpfs`, `trial/shim.c` put something else in place of each flush. Other calls missed 1,500 to 4,800 in a million whichever it was.
Two runs each, with up to 1.4% of the time stolen. A third round lost up to 4.5%, and all its medians but that of `tmpfs` were 0.25 to 2.5 ms longer.

| the flush is | the median write, µs | writes' misses in a million calls |
|---|---|---|
| real | 1,951; 1,887 | 1,129; 1,066 |
| nothing | 987; 1,111 | 124; 246 |
| real, but nobody waits for it | 1,111; 1,151 | 175; 278 |
| a sleep of 400 µs | 1,543; 1,575 | 477; 492 |
| real, and always on the CPU of the interrupts | 2,639; 2,511 | 1,741; 1,617 |

## Ways to flush

`trial/flush.c` has eight polling threads that each save 430 batches a second, over blocks that are already written. These are the median and p99 in µs, from one run each. The last two columns are from a faster guest, at 300 a second.

| | | | with the interrupts on a polling CPU |
|---|---|---|---|
| a thread calls `pwrite` and `fdatasync` | 674 / 4,523 | 381 / 985 | 368 / 796 |
| it makes one blocking write, with `O_DIRECT` and `RWF_DSYNC` | 583 / 5,338 | 369 / 1,070 | 353 / 596 |
| it submits that write by Linux's AIO, and spins | 500 / 6,008 | 326 / 563 | 281 / **3,876** |
| it calls `pwrite`, submits an `fdatasync`, and spins | | 367 / 1,370 | 325 / 948 |
| the polling core submits the direct write and reaps it, by AIO | 467 / 9,325 | | |
| the same by io_uring | 426 / 3,885 | | |
| the core submits, and a thread reaps | 490 / 4,426 | | |
| a thread submits, and the core reaps | 518 / 3,323 | | |
| the core's direct write with no flush, as a bound | 154 / 2,183 | | |

**A direct write is not one request here.** Without FUA, a kernel worker makes the rest of the flush, on the CPU that took the interrupt. If that CPU polls, the worker can wait for the next tick.
The rig keeps that CPU spare, and a server that polls on most of its CPUs seldom will.

**Submitting from a polling core was not built into the server.** It gains 30 to 70 µs over a thread that spins. By our reading of the kernel, the call blocks on a frozen file system or a stuck journal, and a server must answer reads through both.

## In the server

Three runs in turn on a quiet guest, of `12692d75`, which has a switch for each. *Lingering* means that the log's thread spins for up to 5 ms for its next batch.

| | the median write, µs | its p99 | writes' misses in a million calls | all calls in time, % |
|---|---|---|---|---|
| before | 1,511; 1,455; 1,439 | 3,455; 3,407; 3,407 | 489; 404; 419 | 99.76; 99.91; 99.86 |
| **lingering** | 1,335; 1,223; 1,279 | 3,311; 2,879; 2,927 | 315; 198; 276 | 99.71; 99.92; 99.86 |
| spinning for an `fdatasync` (`f62aa936`) | 1,383; 1,423; 1,343 | 3,503; 3,663; 3,119 | 333; 408; 304 | 99.76; 99.83; 99.88 |
| that, and lingering | 1,303; 1,375; 1,223 | 4,223; 6,815; 3,215 | 319; 520; 219 | 99.79; 99.81; 99.91 |
| spinning for a direct write (`938684b0`) | 1,295; 1,255; 1,255 | 3,327; 3,071; 3,359 | 287; 253; 251 | 99.64; 99.92; 99.83 |
| that, and lingering | 1,207; 1,191; 1,167 | 3,615; 3,311; 2,975 | 231; 202; 173 | 99.70; 99.89; 99.92 |
| both, and no write of the inode | 1,175; 1,071; 1,055 | 3,631; 2,863; 3,247 | 233; 128; 162 | 99.80; 99.97; 99.91 |

**Only lingering is kept.** It removes two fifths of the writes' misses, and changes nothing in how a batch reaches the disk. **The share of all calls in time did not move:** the other calls' misses vary by more than the writes have in all.
Direct writes would remove 60 more in a million, for 250 lines, `unsafe` code, and the tail above wherever the interrupts meet a polling core.
The last row flushes another, clean file after a plain direct write. That empties the device's cache on ext4, but nothing promises it, so it is only a bound.

Lingering costs up to a CPU, so it has the conditions of [keeping callers awake](awake-callers.md), and floating hosts go without. On crowded CPUs a thread that yields loses whole time slices, so it rests after each such loss.
**The rig flatters it.** There the idle logs' threads also keep the CPUs awake on which the busy ones, and the interrupts, wake up. A server with a machine to itself saves only the first wake-up of each batch.

On a slice, two runs in turn of `a4030483` settle nothing. In the second, 0.3% of the time was stolen on the lingering side, and `peak` missed the SLO. The log's thread there shares its CPUs with the two other replicas, so a longer tail is not ruled out.

| a write's median and p99 at 1,400 pages a second, µs | asleep | lingering |
|---|---|---|
| `peak` | 1,343 / 2,847; 1,367 / 2,735 | 1,159 / 2,335; 1,343 / 4,639 |
| `writes` | 2,207 / 5,663; 2,255 / 6,015 | 2,127 / 5,375; 2,399 / 8,447 |

## One write, hop by hop

Medians and 90th percentiles in µs, by `trial/tr.py`, one run each. Both are from quiet guests. The cluster's has lingering and the spinning `fdatasync`. The lone writer's, with medians alone, is of floating servers as they ship (`a4030483`).

| stage | `peak` at 1,600 | a lone writer |
|---|---|---|
| the writer and its gate | 7 / 11 | 4 |
| the request reaches the leader's kernel | 45 / 225 | 19 |
| its handler starts | 62 / 270 | 62 |
| the leader makes the appends | 30 / 46 | 22 |
| one reaches the quicker follower, whose engine takes it | 32 + 44 | 23 + 56 |
| that follower's log thread has it | 42 / 255 | 41 |
| it writes and flushes | 390 / 596 | 269 |
| the acknowledgement reaches the leader, whose engine takes it | 34 + 21 | 20 + 61 |
| a second disk has it, and it is applied | 40 / 235 | 29 |
| the handler resumes | 33 / 178 | 81 |
| the answer reaches the writer | 30 / 107 | 71 |
| all | 1,142 / 1,869 | 807 |

The flush is a third of a lone write. The six steps that wake a sleeping thread take 40 to 80 µs each, and nearly half of it together. None was removed. **So a lone write stays at about 2.7 times the floor.** With every kind of spinning on, it took 670 and 610 µs on the quiet guest, against 780, for 2.2 times the CPU.
