# Restored images pass for the shard within their span

**How it showed.** In the simulation, two machines are restored from images of their memory, are not told so, and write while the third is out of reach. Their leader goes on in its old span.
A client whose position is in that stretch of the lost log is answered from the false one, and versions there repeat. If the third stopped in that stretch too, more than 16,384 entries beyond what the pair knows of it, it sets its log aside and follows them.

**Cause.** Nothing inside an image knows that it is a copy, so only a hash of the very entry can tell, and no replica can keep them all.

**Fix.** Open. What was tried, and stays: a leader opens a new span when it finds a follower away, which is 220 ms after the restore, or up to 10 s if its span is young. That bounds the stretch, unless the third was away already.
Replicas keep hashes for an absent peer, [and save them](a-restart-forgets-the-hashes-for-an-absent-replica.md). Stopping whenever a log cannot be judged would also stop sound shards, whose third died as it was filled.
Not tried: a hash in a client's position. A host that its hypervisor tells of the restore exits, and none of this arises.

**Test.** `restored_images_answer_no_position_of_the_span_that_they_are_in` and `restored_images_that_have_no_hash_to_tell_by_are_not_followed`, both expected to fail.

**Cost.** None.
