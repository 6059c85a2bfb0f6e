# One flush on a write's path

This was [undone](bugs/an-undone-flush-passes-unnoticed.md), because it could lose a saved write in silence. The filler is still there, and [a later rule](three-logs.md) brought the single flush back.

**Problem.** A write waited for two flushes on each disk: the log's, and then the `stamp`'s, which [tells a torn batch from a damaged one](bugs/damage-passes-for-the-end-of-a-log.md).
At `67ca83f` a lone write took 3.2 times the floor of one flush and two round trips, where etcd and Redis took 2.1. The second flush was 78% of what the fixes of that release had added.
Writes are 0.24% of the calls on `peak`, so a median write of over 1.9 ms breaks the SLO by itself, and it was 2.1 to 2.6 ms.

## Options

| | against it |
|---|---|
| Ask the peers whether a bad last batch was committed | After a power cut and one lost disk, a torn tail that the other survivor lacks cannot be decided, so the shard would stop where it now goes on. |
| Put the stamp in the same flush | It can land while its batch tears. A power cut would then pass for damage on all three. |
| Flush batch n's stamp beside batch n + 1 | It raises the rate, and a lone write still waits for both. |
| Flushed filler ahead of the log, and no stamp | It misses a disk whose sectors go back to their former bytes, for ever. |
| **Filler, and the stamp in the background** | It misses such a disk for 100 ms, and only across a reboot. |

Only the last two were built. With the last, a torn batch still has a sector of filler in it, and a flushed one has none. `disk/filler.rs` has the table, and `disk/tail.rs` says when the stamp is closed.

**What is given up.** A disk that undoes a flush within 100 ms, on a machine that then reboots, is an old copy of its folder that nothing knows to be old. The [restart rule](restart-rule.md) allows one such disk:
a rebooted replica is a suspect, and a recovery election needs all three logs. `one_disk_that_undoes_a_flush_*` shows that on real servers, in each role. Without a reboot the count in memory catches it at once.
The stamp used to catch it always, so that disk together with a second bad one now loses the write in silence, where the shard used to stop.

## What a first trial got wrong

These were found by reading it, and each now has a test in `disk/tests/one_flush.rs`.

- Its filler was one constant sector. A client could store that, and make rot in its own batch pass for a tear; so could a misdirected write of filler. It now depends on the log's secret, the file and the place.
- A batch that had one byte in its last sector left that sector as filler once in 256 times, and one flipped bit could do the same. Each batch now has a 16-byte end mark after it, which also shows a length that has rotted. That is cheaper than a checksum of the header, which the library owns.
- It judged the log's end at the first bad batch. The library reads on past rotten *entries*, so rot early in a file hid a lost end. The end is now that of the last sound batch, wherever it lies, and an end that is not shown counts as beyond any log's.
- Its filler stopped at each of the library's allocations of 2 MiB, and it opened the stamp again after every large batch. Both cost three flushes where there had been two.
- It wrote the stamp, unflushed, with every batch, which is a system call for nothing that the count in memory does not give.

## The flush itself

Each row is 6,000 writes of 1,000 bytes, taken in turn with the others, on a virtual disk while the machine was overloaded. So only medians mean anything. The journalled file system was on a loop device.

| | ext4 without a journal: µs, in two runs | its CPU | with a journal: CPU |
|---|---|---|---|
| `pwrite` and `fdatasync`, on filled blocks | 114; 74 | 30; 23 | 71 |
| `RWF_DSYNC` | 113; 72 | 29; 22 | 63 |
| `O_DIRECT` and `fdatasync` | 117; 73 | 31; 24 | 66 |
| `O_DIRECT` and `RWF_DSYNC` | 107; 69 | 27; 20 | 58 |
| filler written 256 KiB at a time, which the next flush takes along | 118; 77 | 33; 25 | 123 |
| **the same, written 4 KiB at a time** | 112; 74 | 30; 23 | 61 |
| appending, with no filler | 184; 116 | 47; 37 | 103 |

Direct writes gain 5 µs of a write's 1,000, and need aligned buffers and a second path for file systems that lack them. They were not taken.
The surprise was the size of the filler's writes. The kernel caches each as one large folio, and every later flush walks all of its blocks. So filler is written in pieces of about a batch's size.

**Filler in the background** was weighed and not built. `fdatasync` waits for all of a file's dirty pages and for its last change of metadata, so another thread that fills the same file stands in front of a write just the same.
Only a whole next file could be filled apart, and the first file after each start would still need this way. The log's thread now writes filler after it has reported a flush, and one flush in some hundreds takes it along. A write needs only two disks of three.
The stamp is another file, and has its own thread.

## What it gained

Three alternating runs on a machine that ran nothing else, before and after, in µs unless it says otherwise. The first two rows have this change alone. The others also have the transport's brief reads.

| | two flushes | one |
|---|---|---|
| a lone write's median, where the floor was 397, 368 and 335 | 1,317; 1,253; 1,285 | 967; 1,121; 1,024 |
| 128 writers, thousands a second | 34; 36; 37 | 44; 45; 49 |
| the median write on `peak-thirds`, with eight servers | 3,183; 2,959; 2,607 | 1,551; 1,599; 1,335 |
| its calls in time | 99.61%; 99.37%; 99.61% | 99.95%; 99.93%; 99.98% |
| the median write on a slice of `writes` | 4,895; 4,479; 4,319 | 3,711; 3,023; 2,671 |

So a lone write is at 2.8 times the floor, where the aim was 1.5. The log's thread now makes three system calls for a batch: the write, the flush, and the count in memory. It is woken once, and wakes a lane or the engine's thread once.
A profile of it is half kernel, and the rest is flat: no function of ours or of the library has over 3%. What is left is the hand-overs between threads, which the floor does not have.

## The stamp as built

| the stamp is | while | it is flushed | and the log has lost writes if |
|---|---|---|---|
| open | batches land on filler | in the background; no acknowledgement leaves while it is over 100 ms behind | it has fewer flushes than the stamp, or its last sound batch is followed neither by filler nor by a batch in which a sector is still filler |
| closed | batches are too large for the filler, at over 256 KiB; at the end of each log file of 16 MiB; after a clean stop | before each acknowledgement, so such a write takes two flushes | it has fewer flushes than the stamp |
