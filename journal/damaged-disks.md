# Telling a damaged disk from a torn write, and from another format

**Problem.** Reading the log library's recovery showed three ways for a bad folder to be believed or misjudged.

1. The library cuts the last log file at the first bad batch, or empties it if its header is bad, and reports nothing.
   That is right for a write that a power cut tore. But it does the same to 16 MiB of flushed writes after one flipped
   bit, and the replica then counts as a whole witness. Two such replicas and one that is behind lose saved writes.
2. A snapshot's chunks each had a checksum of their own bytes only. A whole file of another shard passed, and so did a
   chunk left over from an older snapshot.
3. The format's number was inside the log. A log of another format cannot be opened, so it would have been set aside as
   damaged before the number was read.

**Options for the first.** These were weighed by reasoning, not measured.

| | catches | against it |
|---|---|---|
| refuse any bad tail | all but truncation | every power cut on three servers needs an operator |
| look for a sound batch after the bad one | damage in the middle | needs the library's format; misses truncation and a lost file; a stored value can look like a batch |
| flush a second record with each write | everything | doubles the flushes of every write |
| count flushes, and copy the count to a second file later | everything older than the copy | the newest 0.2 s stay undetected |

We chose the last, as `stamp`. The count is read after a flush has returned, so it is never too high and never accuses
a sound log. A write pays for a dozen more bytes in its batch. The log is kept, and all its shards are marked damaged in
one batch, so that `oncue shard trust` still has what is left. That left the newest writes unguarded, so [the second and third options were added later](bugs/damage-passes-for-the-end-of-a-log.md).

**The second.** Each checksum now goes on from the one before, and the first from the shard's id.

**The third.** The stamp holds the format under a checksum, and is read before anything is opened. Without the checksum,
one flipped bit would turn a repairable folder into one that no release will open. These changes make format 3. A folder
of an earlier one is refused by the number in its log.

**Tests.** `crates/cli/tests/cluster/damage.rs`, on real processes, and two [fuzzers](fuzzing.md).

**What the library cut off was gone.** The stamp made the loss known, but by then the library had cut the file. With one other disk empty and the third
behind, one rotten write destroyed the last copy of all that followed it. Now a start first checks each log file with the scrubber's reader, and keeps the
first damaged one, and all after it, in `damaged/`. We could have kept only files with a sound batch after the bad one, to spare a power cut the copy. But that is
the search that we rejected above, and a wrong guess would destroy data. So every start reads the whole log once more, and a torn write costs a copy of one file.

**Later,** [`shard export` learned to read `damaged/`](bugs/a-last-copy-is-deleted-or-cannot-be-read.md), and [cut files came to be noticed](bugs/the-scrub-misses-deleted-and-cut-files.md).
