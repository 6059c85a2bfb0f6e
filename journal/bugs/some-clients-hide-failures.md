# Some clients hide failures

This is open.

**How it showed.** PHP's `get` of a dead shard's key gave `RES_NOTFOUND`, and its `setMulti` returned true. After a failed `get_multi`, python-binary-memcached's next `incr` returned 0, and its `flush_all` returned true.

**Who found it.** An independent model, which tried five stock clients against each kind of failure. None gave another key's value.

**Cause.** PHP's client misreads a well-formed error. The other turns any closed connection into a value, as it does when memcached restarts, and [a failed quiet read now closes its connection](a-failed-quiet-read-gives-other-keys-values.md).

**What was weighed.** None of these was built.

- PHP would notice a close. But the gateway cannot tell its clients apart, so every `busy` would then cost every client its connection.
- The rest of a failed batch could go unanswered. Clients that read on to the no-op would then hang.
- The error could be given as the reply to the batch's last request. Clients that match replies to requests would then take the failed key for a miss.

**Test.** `a_client_that_stops_reading_at_a_quiet_reads_error_has_its_next_request_answered` is expected to fail. PHP's case has no test of its own.
