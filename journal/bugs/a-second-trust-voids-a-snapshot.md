# A replica that was trusted twice voided its own snapshot

**How it showed.** A replica was trusted, and began a snapshot of 100 MB. The shard stopped again, and the same replica was trusted again. It was killed just as that snapshot was put in place, and came back empty.
Its fellow had been emptied for the new epoch, so saved writes were left only in `set-aside/`.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** A new epoch voids every earlier snapshot but those of one epoch, up to one index. That was the old file, and the new one took its place a moment before the log said so.
A leader's snapshot that was being written, or had come too late to be installed, was void in the same way.

**Fix.** A replica begins no epoch while such a snapshot is being written. If the one on its disk is ahead of its log, it first writes its own.

**Test.** `a_replica_that_is_chosen_again_does_not_void_the_snapshot_that_it_is_writing`, `a_chosen_replica_does_not_depend_on_a_leaders_snapshot_that_it_has_voided`.

**Cost.** If that takes over two seconds, `trust` fails, and says to run it again.
