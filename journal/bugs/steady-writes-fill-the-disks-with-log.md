# Steady writes fill the disks with log

**How it showed.** 192 MB of values were overwritten at 60 MB/s, on disks that flush in 5 ms. After 11 s a folder had passed its allowance of 757 MiB. Disks of 1,009 MiB filled, and the cluster never wrote again.
Deletes were refused too, and `/ready` said 200. On fast disks, a few large values beside many small ones did the same.

**Who found it.** The review of `98c567c`.

**Cause.** Nothing slowed writes while snapshots were behind. The log's library made that worse: it copied live entries out of old files, on the thread that should have been writing the snapshots,
and into the disk's last byte. It then dropped dead copies by their count and not their size. With no room for a snapshot or a copy, nothing could shrink.

**Fix.** One budget for the whole folder, in `disk/budget.rs`, which a thread of its own applies every 50 ms.
- We track which shards need which log files. At half of the log's share, those in the oldest files are asked for snapshots, so a quiet large shard writes one only for each like amount of log. Entries are copied only for a replica that cannot take one.
- Near the whole share no write counts on that disk, and at it the leader sends that replica nothing. So two slow disks make writes `Busy`, and one holds nothing up.
- A disk counts as full while it still has room for a snapshot of every shard. Deletes run out of the reserve, and a shard that has shrunk gets a new snapshot. A lone full follower is sent nothing until its shard has shrunk by an eighth.
- The file `spare` is let go if something else takes the last byte. `/ready` fails on a full disk.

**Test.** `crates/cache/tests/cluster/space.rs`, `crates/store/tests/simulation/full_disk.rs`, and those of `disk/budget.rs`.

**Cost.** With one such slow disk, eight connections saved 48 MB/s for a minute and its folder ended at 511 MiB. With three they saved 19 MB/s, in 355 MiB. The second case ended at 193 MiB of 446, after 6 GB.
A disk is full sooner, by 32 MiB and the size of its largest shard. A server with one large shard may write snapshots up to twice as often; that was not measured. Each envelope is a few bytes longer.
The library is pinned to its release, since we use its `internals`.
