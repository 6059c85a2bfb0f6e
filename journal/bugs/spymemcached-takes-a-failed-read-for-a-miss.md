# spymemcached takes a failed read for a miss

**How it showed.** With the servers paused, spymemcached 2.12.3's binary `get`, `gets` and `getAndTouch` gave `null` for a saved key. With memcached paused they raise.

**Who found it.** A model that wrote none of the code.

**Cause.** The client takes the statuses `0x85` and `0x86` for results, and raises for `0x84`.

**Fix.** A binary read that is `busy` or times out has the status `0x84`, with the same text.

**Tests.** `a_failed_batch_that_ends_with_a_read_has_one_error_and_keeps_its_connection`, and the others that expect `READ_FAILED`.

**Cost.** Only its text tells whether a failed binary `gat` may have run. spymemcached connects again after that status.
