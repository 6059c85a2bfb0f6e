# An export passes over a missing file

**How it showed.** With the second of a log's three files deleted, emptied or zeroed, `oncue shard export` printed 84 of 100 keys with old values, left out 89 of 100 others, and exited with 0.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** It checked checksums and each shard's own indices. A shard that was quiet after the lost file looked whole. The server has two more checks, and the export had neither.

**Fix.** It holds each flush's count against the one before, and the shards' promises against the last flush's digest of them. An export of a log in `damaged/` always fails, since nothing there shows a lost end. It still prints what it can read.

**Test.** `an_export_says_that_a_file_of_the_log_is_missing_empty_or_zeroed`.

**Cost.** None.
