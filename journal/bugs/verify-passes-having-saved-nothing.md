# `oncue verify` passed a cluster that had saved nothing

**How it showed.** With 0 writes saved and 4,649 refused, it printed `every promise was kept` and exited with 0. It did the same beside a call of 522 ms.

**Who found it.** The review of `98c567c`.

**Cause.** It checked only promises about what is saved, which an empty record keeps, and never looked at a time.

**Fix.** It fails if a shard saved none of its writes, if nothing was read, or if a call took over 50 ms, or over a quarter more than a longer `--timeout-ms`.

**Test.** `verify_fails_if_it_has_saved_nothing`, and `a_run_passes_only_if_it_was_served_and_in_time`.

**Cost.** It also fails if its own machine stalls for that long, since it cannot tell. Its message says so, and that no answer was wrong.
