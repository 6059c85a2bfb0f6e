# Damage passes for the end of a log

**How it showed.** After a power cut one disk was empty, one was behind, and the third had a rotten write that sound ones followed. The shard went on, and 30 of 30 saved keys read as missing.

**Who found it.** The review of `98c567c`.

**Cause.** The log's library cuts the last file at its first bad batch, as is right for a torn write. Only the `stamp` could tell the two apart, and that was written every 200 ms and never flushed.
A stamp that could not be read counted as 0, and promises that could not be decoded as none.

**Fix.**
- The stamp is flushed after each flush of the log, before anything is acknowledged. The two cannot overlap: a stamp that got ahead would make damage of a torn write.
- Each batch carries a *tally*: its number, and a random name of its log. A tally after a bad batch proves that batch flushed, whatever the stamp says. No client knows the name, so no value passes for a tally.
- Tallies also show a file that has lost whole batches at its end. A used log without a sound stamp, and unreadable promises, are damage.

A torn write is now known never to have been acknowledged, so it leaves no copy in `damaged/`.

**Test.** `the_loss_of_a_write_that_was_only_just_acknowledged_is_noticed`, and `crates/cache/src/server/disk/tests/mod.rs`, which also tears a write at many places and requires that none is damage.

**Cost.** A write waits for two flushes on each disk, so a disk must be twice as fast for the same timeout. Three servers on one busy virtual disk, through a gateway, in two runs of 3 s:

| | median before | after | writes a second before | after |
|---|---|---|---|---|
| 1 connection | 1.07, 1.23 ms | 1.44, 1.59 ms | 907, 779 | 678, 608 |
| 16 connections | 2.26, 2.36 ms | 2.63, 2.70 ms | 6,080, 6,016 | 5,517, 5,451 |

The later build was less optimised, so that is an upper bound for this disk. A stamp that rots now makes its disk count as lost until it is filled again.

So the slowest flush that the default timeout allows is about 4 ms, where it was 8. With every flush delayed, and 16 connections offering 530 writes a second for 3 s, on a busy machine:

| a flush takes | 4 ms | 6 ms | 8 ms | 12 ms |
|---|---|---|---|---|
| saved before | 100% | | 99.7% | 88% |
| saved after | 100% | 89% | | |

Slower disks needed a longer timeout. [Filler has since taken the second flush off the path](../one-flush.md).

**A torn copy.** A purge that a crash cut short left a bad last batch in its file of copies. That was reported as damage, and the whole log was kept in `damaged/` for good, or the server did not start for want of room.
A bad batch there that no sound one follows now counts as torn: `a_copy_that_a_crash_tore_is_no_damage`, `a_bad_copy_that_sound_ones_follow_is_kept`.
