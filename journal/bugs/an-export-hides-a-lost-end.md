# An export succeeds although the log has lost its end

**How it showed.** A stopped server's log lost its last batches, and its stamp was emptied. Its export lacked 30 of 60 saved keys, and exited with 0.

**Who found it.** A review of `67ca83f` for ways to lose data.

**Cause.** The export had its own copy of the rule for a log's end. That copy let a missing stamp pass, because the copies in `set-aside/` have none. A starting server calls the same folder damaged.

**Fix.** Both now go by `Findings` in `rescue.rs`, for a torn batch and for lost writes, and the export also reads the count of flushes in memory. A copy from `set-aside/` is known by its log, in which no start has begun a series of flushes, so it can still be renamed or taken elsewhere.

**Test.** `an_export_fails_for_just_those_ends_of_a_log_that_a_start_calls_damaged` compares the two verdicts in 32 cases.

**Cost.** An export reads the log twice. The export of an older copy of a folder fails on its server's machine while that server is stopped, though it prints every key.
