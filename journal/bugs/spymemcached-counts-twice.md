# spymemcached counts twice

This is open.

**How it shows.** With stalls of 60 ms at the store, 49 of 25,000 calls of spymemcached 2.12.3's `incr(key, 1, 0)` returned normally and had added 2. memcached under the same stalls did so in none of 166,000.

**Who found it.** A model that wrote none of the code.

**Cause,** as the runs suggest. The client takes any failed `incr` for an absent key, tries `add`, and counts again. memcached only answers late, but the gateway says `timeout` after 40 ms, for a write that may then run. Another status did not help.

**A fix to try.** Keep trying a count that is in doubt, and reply with its result. That breaks the promise of an answer within the timeout, for every client, so it was not built. A long `--timeout-ms` has the same effect for one gateway.

**Test.** `a_count_that_runs_in_a_stall_has_no_error_after_which_its_client_would_count_again` is expected to fail.
