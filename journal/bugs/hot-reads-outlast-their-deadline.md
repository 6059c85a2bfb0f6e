# Hot reads outlast their deadline

**How it showed.** At 100,000 reads a second of one key whose shard was silent, reads with a timeout of 20 ms took over a second to end.

**Who found it.** A model that checked a record of clients' requests against `0be6ce6b`.

**Cause.** A failed fetch ended only the reads whose deadline was no later than its own. Each had a slightly later one, so 256 reads took 256 failed calls in a row.

**Fix.** A failure also ends every read that has under a millisecond left. Batches share that code.

**Test.** `a_failed_fetch_ends_all_the_reads_whose_time_is_up`.

**Cost.** Such a read can fail up to a millisecond early.
