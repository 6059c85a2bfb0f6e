# One restored leader stops its shard

**How it showed.** In the simulation, only the leader was restored from an image of its memory, and took a few writes before it reached the others. It saved none of them, but all three replicas stopped until `shard trust`.

**Who found it.** Not recorded.

**Cause.** Its uncommitted entries had the indices and term of others that were committed. Such an entry may be a saved write, so it told its peers that the logs differ, and they believed it.

**Fix.** A replica that led the entry's term wrote both, and never said that its own was saved. It sets its data aside, and is admitted again like any old disk. If it is one of a pair that did save
writes, those are committed, and the tips stop the shard as before. An image that restarts before it meets the others [still knows that it led](a-restored-leader-that-restarts-stops-its-shard.md).

**Test.** `one_restored_image_of_a_leader_stops_no_shard`.

**Cost.** One copy in `set-aside/`.
