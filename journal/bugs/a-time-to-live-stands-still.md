# A time to live stands still while the log is stuck

**How it showed.** With two slow disks, `mg k t` said 59 for 20 s, while the truth fell to 39. `R50` then offered no recache. `0be6ce6b` does the same.

**Who found it.** A model that compared 150,000 replies of `d64d0235` with an exact model.

**Cause.** A view counted the time up to when it was made. The check of expiry and the scan each added the time since, in a copy of their own.

**Fix.** All three ask `View::log_time_ms`.

**Test.** `a_time_to_live_runs_down_while_the_log_is_stuck`.

**Cost.** Two replicas at one position can differ by a second once their log has stood for a second.
