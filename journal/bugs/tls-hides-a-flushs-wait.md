# Over TLS, a late flush erased a later value

**How it showed.** A flush came behind 100 reads to a paused gateway. A value that was saved elsewhere a second later was erased.

**Who found it.** An independent model's test, on real processes.

**Cause.** A gateway notes how much had come by each moment, and left out what the TLS library had taken from the socket. So the flush seemed to have come after the pause.

**Fix.** It allows for the most that the library can hold, which does not say how much that is.

**Test.** `a_flush_that_waits_behind_reads_over_tls_erases_no_later_value`.

**Cost.** On a TLS connection that is never drained, a flush is judged as if it had come 64 KiB earlier.
