# Where a write's time goes

**The problem.** On the cluster of 8 at 1,600 pages a second the median write took 1.6 to 1.9 ms. So writes alone made 580 to 1,020 of the 1,000 misses in a million calls that the SLO allows.

## The stages

`db084fc7` reads the clock at each stage, and has the script that joins the readings. These are medians and 90th percentiles in µs, of one run each, in a build without LTO.
Compilers shared the machine and its disk, so the flush is several times a quiet one, and the tails are too long.

| stage | a lone writer, through a gateway | `peak` at 1,000, cluster of 8 |
|---|---|---|
| the writer and its gate | 16 / 22 | 14 / 1,035 |
| the request reaches the leader's kernel | 95 / 225 | 56 / 211 |
| its handler starts | 90 / 183 | 64 / 221 |
| the leader makes the appends | 52 / 70 | 45 / 64 |
| one reaches the quicker follower, whose engine takes it | 34 + 103 | 26 + 20 |
| that follower's log thread runs | 97 / 210 | 214 / 958 |
| it writes and flushes | 910 / 1,813 | 1,079 / 2,216 |
| the acknowledgement reaches the leader, whose engine takes it | 45 + 92 | 54 + 18 |
| a second disk has it, and it is applied | 68 / 243 | 116 / 718 |
| the handler resumes | 67 / 124 | 16 / 90 |
| the answer reaches the writer | 107 / 218 | 30 / 96 |

The leader's flush does run beside the followers'. Only 2% of writes waited for the engine's own thread, so its lock is not the cause, as we had guessed. On polling cores, all but the log thread and the disk is about 0.4 ms.

## What was tried

Each pair ran in turn on a quiet guest, on `peak` at 0.8 with eight servers. Misses are in each million calls. The first three rows are from one guest, and the others from another.

| | the median write, µs | writes' misses | other calls' misses |
|---|---|---|---|
| before | 1,647; 1,639; 1,911 | 580; 587; 1,020 | 313; 630; 2,127 |
| an idle-priority spinner keeps the log's CPU awake (`cbe278cc`, `61a9550e`) | 1,439; 1,463; 1,663 | 340; 405; 724 | 2,635; 2,148; 5,214 |
| that, and the third replica flushes lazily, and visitors take longer turns | 1,415; 1,399; 1,679 | 334; 337; 758 | 987; 1,546; 3,740 |
| before (`8edd2cd9`) | 2,335; 1,727; 1,799 | 1,586; 719; 858 | 4,171; 1,643; 2,552 |
| the log's thread runs on the server's polling cores, with a short slice | 2,383; 1,655; 1,823 | 1,556; 661; 933 | 8,969; 3,626; 6,042 |
| **a page starts its writes before its other calls** | 2,303; 1,575; 1,751 | 1,505; 508; 841 | 5,576; 1,035; 2,271 |
| both | 2,063; 1,455; 1,559 | 1,262; 356; 514 | 8,734; 2,542; 3,623 |
| the logs on `tmpfs`, as a bound | 1,255; 1,071; 1,063 | 204; 53; 73 | 4,138; 815; 389 |

**Only starting writes first is kept.** Each way of waking the log's thread sooner cost other calls more than it gained the writes, and we do not know why the spinner does.
A lazy third flush gained 25 µs, so the eight servers' sharing of one disk is not the cause either.

**The disk also makes other calls late.** We guessed that reads were being sent back by a follower whose notice of a commit was held until its flush ended.
But sending each notice at once (`94124d1f`) kept 99.64, 99.79 and 99.87% of calls in time, against 99.70, 99.76 and 99.82. A short slice for the log's thread on the spare cores changed nothing either.
The disk's interrupts already go to a spare core. The hypervisor's own threads for the disk are the next suspect.

**What is left.** The flush and its three wake-ups are 0.7 ms of the median write, and nine tenths of the writes' misses. A lone write still takes about 2.7 times the floor.
[A later trace](log-flush.md) found that the disk does not make other calls late after all, and tried direct writes.
