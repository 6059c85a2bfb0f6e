# One connection's large reads fail the small ones of others

This is open.

**How it showed.** Beside one connection that repeats a pipeline of 31 reads of 1 MB, 38% of another's lone `get`s were `busy` or timed out, and none at another gateway.

**Cause.** The limit on bytes that a connection reads at once is waived for a short pipeline, and within one `get`. All reads are one method, so the small ones wait in the same line for the gateway's link.

**Fix.** None has been tried. The plan is to hold every connection to that limit, and let its other steps wait in the gateway.

**Test.** `one_connections_large_reads_fail_no_small_read_of_another`.
