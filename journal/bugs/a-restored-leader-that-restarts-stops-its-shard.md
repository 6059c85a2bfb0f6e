# A restored leader that restarts stops its shard

**How it showed.** In the simulation, only the leader was restored from an image of its memory. It logged a few writes while the others were out of its reach, and its process was then killed and started again.
It had saved none of them, but when it met the others they stopped too, and waited for `shard trust`.

**Who found it.** Not recorded.

**Cause.** Its uncommitted entries have the indices and term of others that are committed. [A replica that led that term](one-restored-leader-stops-its-shard.md) knows that it is the one bad disk,
but it kept that only in memory. After a restart it was like a follower, whose entry may be a saved write.

**Fix.** Its promises hold the last term that it led, and go to disk with that term's first entries. Its saved vote would not do, since it may have voted for itself and lost.
A restart can also forget that an entry was committed. If a restored pair had saved it, the leader now sets it aside, and the follower, which has it too, stops the shard.

**Test.** `a_restored_leader_that_restarts_before_it_meets_the_others_stops_no_shard`, and for the pair `restored_images_that_restart_with_few_saved_writes_lose_none_unnoticed`.

**Cost.** One more number in the promises, and no more flushes.
