# The scrub misses deleted and cut files

**How it showed.** A running server's snapshot or log file was deleted, or cut between two chunks or batches. The scrub found nothing, and the next start found the disk damaged, although memory had had it all.

**Who found it.** The review of `98c567c`.

**Cause.** The scrub checked the checksums of the files that were there.

**Fix.** The log keeps a ledger of its files and their lengths, and the open file must end with the last flush's tally. A snapshot ends with an empty chunk, and the server knows which shards have one.
Each pass also writes the stamp anew. What is lost is mended from memory, like rot.

**Test.** `a_scrub_mends_files_that_are_deleted_or_cut_where_no_checksum_shows_it`.

**Cost.** Eight bytes in each snapshot, which changes its format.
