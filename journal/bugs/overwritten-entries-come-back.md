# Overwritten entries come back at a start, and a saved write is lost

**How it showed.** A leader was cut off with entries that it could not commit, while another of its shards wrote enough to have the log purged. The network healed, and the shard was quiet through two more purges.
Then one write was saved on that server and one other, and both were killed. The first came back with a sound disk and its proof. A linearizable read gave the old value, in three runs of three, and nothing was logged.

**Who found it.** A tester of the core, on real processes.

**Cause.** The purge copied the uncommitted entries to a `.rewrite` file. A later purge deleted the file which said that they had been overwritten and compacted, and the library has no other record of that.
So a start found the stale entries, followed by the sound ones. The stale one at the snapshot's index had another term, which is also what a crash leaves when a leader's snapshot replaces a log. So the whole log was dropped, and the disk still voted.

**Fix.** Each compaction also saves the shard's floor, as a pair, which the library never forgets. Nothing below it counts at a start. If the log was empty, nothing counts at all, since stale copies can reach past the floor.
The next write removes them from the library too. A replica that is sent compacted entries again, for a lost snapshot, lowers its floor. An export drops such copies in the same way.
A log that is emptied gets a floor above all, since the library forgets an erasure too if a purge meets a full disk. The tester saw that by reading.
A second tester saw that an empty log may go on from further up, after a crash, so its first entry always sets the floor.

**Test.** `copies_of_entries_that_were_overruled_do_not_come_back_at_a_start`, `entries_that_are_sent_again_for_a_lost_snapshot_count_though_they_were_once_compacted`, `copies_do_not_come_back_to_a_log_that_was_emptied`, `copies_do_not_come_back_beneath_a_log_that_goes_on_from_further_up`.

**Cost.** A new pair in the log, in disk format 11, and two lookups in memory for each shard in a flush. An export of a folder whose snapshot is lost no longer uses compacted entries that it has only as copies.
