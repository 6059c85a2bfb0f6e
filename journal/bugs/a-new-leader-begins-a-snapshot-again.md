# A new leader begins a snapshot again

**How it showed.** A shard's leader was unseated more often than one snapshot took to send. The replica that needed it never caught up until that ended. The other two went on.

**Who found it.** The review of `98c567c`.

**Cause.** A snapshot is a frozen copy of one leader's state, in the order of that replica's own table. Both sides dropped it with the term, even when it was whole and saved.

**Fix.** A snapshot holds only what is committed, so it is true whoever leads.
- A sender that loses the lead finishes it, and the receiver installs it in the later term. It must still have been vouched for by the very incarnation that sent it, and nothing may have been applied since.
  The new leader is acknowledged nothing until an append of its own, with its hash, has fitted.
- The leader's messages say from where it keeps the log, and its follower keeps the same, within the same bound. A restart finds it again on disk. No compaction waits for it, so the disk's bounds are as they were.
  A new leader that has that log sends no snapshot of its own.
- If the sender has died, or the log is gone, the receiver keeps the items that it has. The next leader offers each item of its own snapshot as a fingerprint of 12 bytes, and sends only those that are wanted.
  The result is that leader's snapshot, item for item, so it does not matter which log the remains came from.

Going on from a place in the first snapshot would cost less, but no other replica has that order of keys, or knows what was deleted since.

**Test.** `a_replica_catches_up_while_its_leaders_keep_being_unseated`, `leaders_that_die_after_a_sixth_of_a_snapshot_each_send_it_between_them`, `what_is_deleted_or_touched_between_two_senders_does_not_come_back`,
`a_leader_that_is_unseated_finishes_its_snapshot_and_its_successors_go_on_from_there` and `a_snapshot_that_takes_longer_to_save_than_a_leader_lives_is_installed`.
`random_faults_in_the_midst_of_large_snapshots_leave_the_replicas_alike` searches these paths, which the other searches hardly reach with their snapshots of one chunk.

**Cost.** The messages change, and so does what a replica saves with its log. During a catch-up the other follower holds as much log in memory as the leader. Remains are charged to the memory limit, and are kept for five minutes at most.
After a death, both sides read every item once, so a leader must live for that long, and for the fingerprints and the changed items to cross. None of this was measured on real servers.
