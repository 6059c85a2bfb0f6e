# A damaged snapshot was dated by a later founding's log

**How it showed.** A snapshot in `damaged/` had lost its first chunk, and its shard was then begun again by `cluster found --force`. Its export gave every expiry 29 or 30 s late, which was the old shard's age, where it had been right before. It failed, but said nothing of expiries.

**Who found it.** A model's lead, which another model reproduced on real processes.

**Cause.** Such a snapshot [took its date from the folder's log](a-lone-snapshot-is-exported-without-its-date.md). Log time begins again at a founding, and the snapshot's epoch was in the lost chunk.

**Fix.** A snapshot has its date at both ends. `0be6ce6b` takes that piece at any place, so the format is the same. The log's date is used only if both are lost, or the only one of a snapshot by `0be6ce6b`. Nothing in the file can then date it, and the error says when the expiries are too late.

**An option that was turned down.** The keys' versions hint at their epoch, but elections skip versions too, so they prove nothing.

**Test.** `a_snapshot_that_has_lost_its_start_is_not_dated_by_the_log_of_a_later_founding`.

**Cost.** About 40 bytes in each snapshot.
