# A flush of one cache stops the writes to another

**How it showed.** A cache of 950 MiB was flushed. Another, with one shard of 570 MiB, saved nothing for 2 s.

**Who found it.** A model that wrote none of the code.

**Cause.** The disk's allowance follows the size of the data, so the flush cut it at once on all three servers. They took no entry until their logs were purged, which needed a new snapshot of the other cache.

**Fix.** The allowance falls only as the files do, to 200 MiB above them, and never rises for that reason.

**Test.** `a_flush_refuses_no_write_and_the_allowance_follows_the_files_down`.

**Runs.** On real servers the fault was gone in one run of four. In the other three the CPUs were crowded several times over. No second passed without writes, but 7 to 50% of them were refused.

**Cost.** After a flush the folder can grow by 200 MiB before it shrinks, within what it was allowed before. Writes faster than that still wait for the snapshot.
