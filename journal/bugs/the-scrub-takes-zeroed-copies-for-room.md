# The scrub takes zeros in the open file of copies for room

**How it showed.** On three real servers whose logs had been purged, the first block of the open `.rewrite` file was overwritten with zeros, as by a lost block. Four scrubs found nothing.
That file had the only copy of each idle shard's promises, so after a reboot of all three every shard stopped. No answer was wrong.

**Who found it.** A tester of the fixes in the disk layer.

**Cause.** An open file ends in zeros, which are room for its next writes. A `.raftlog` file's tally shows where its batches must reach. A `.rewrite` file has none, and the ledger knew only its length, room included.

**Fix.** At a start and after each purge, the ledger notes how many of that file's bytes are sound. A scrub that finds fewer has the log written anew.

**Test.** `the_scrub_finds_zeros_in_place_of_the_last_copies`.

**Cost.** Each purge and each start reads that file, which is closed at 16 MiB. Flushes do not wait for it, unless they erase a shard's log.
