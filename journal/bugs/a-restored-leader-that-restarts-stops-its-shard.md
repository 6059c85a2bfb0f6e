# A restored leader that restarts stops its shard

**How it showed.** In the simulation, only the leader was restored from an image of its memory. It logged a few writes while the others were out of its reach, and its process was then killed and started again.
It had saved none of them, but when it met the others they stopped too, and waited for `shard trust`.

**Cause.** Its uncommitted entries have the indices and term of others that are committed. [A replica that led that term](one-restored-leader-stops-its-shard.md) knows that it is the one bad disk,
but it keeps that only in memory. After a restart it is like a follower, whose entry may be a saved write.

**Fix.** Open. Its saved vote does not tell, since it may have voted for itself and lost, and it would then give up a saved write without a stop. Not tried: saving the last term that it led with its promises.

**Test.** `a_restored_leader_that_restarts_before_it_meets_the_others_stops_no_shard`, which is expected to fail.

**Cost.** None.
