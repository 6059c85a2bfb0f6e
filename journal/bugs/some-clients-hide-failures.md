# Some clients hide failures

This is open, but for python-binary-memcached's `get_multi`.

**How it showed.** PHP's `get` of a dead shard's key gave `RES_NOTFOUND`, and its `setMulti` returned true. After a failed `get_multi`, python-binary-memcached's next `incr` returned 0, and its `flush_all` returned true.

**Who found it.** An independent model, which tried five stock clients against each kind of failure. None gave another key's value.

**Cause.** PHP's client misreads a well-formed error. The other turns any closed connection into a value, as it does when memcached restarts, and [a failed quiet read closes its connection](a-failed-quiet-read-gives-other-keys-values.md).

**Fix, in part.** python-binary-memcached ends its batch with a `getk`, where the others send a no-op, and gives every request an opaque of 0. Such a batch now has one error, as the reply to that `getk`, and its connection stays open.
The client raises, and its next `incr` counts. If the rest of the batch has not come when the error is ready, the connection ends as before. Clients that name their requests still get each key's own error.

**What else was tried.** A scripted server gave each client these failures:

| the failure | PHP's `get` | python-binary-memcached's `incr` | Dalli 3.0.6's `multi` |
|---|---|---|---|
| Any of five lines of text, with or without a close or a reset | not found | | |
| Any of seven binary statuses, or a wrong magic byte | not found | raises | silent |
| The same, and a close | not found | raises, and the next gives 0 | silent |
| A close or a reset, with no reply | a connection failure | 0 | silent |

So nothing makes Dalli's `multi` raise, and no end of a connection makes python-binary-memcached do so. PHP notices only an end with no reply, which is the one failure that the latter hides.
A text `get` does not say which client sent it, and the others are promised an error and a usable connection.

**Tests.** `a_failed_batch_that_ends_with_a_read_has_one_error_and_keeps_its_connection` and `any_other_failed_batch_has_its_error_and_then_the_end`.
`a_client_that_stops_reading_at_a_quiet_reads_error_has_its_next_request_answered` is expected to fail: its batch ends with a no-op, and were that left unanswered, clients that read on to it would hang. PHP's case has no test of its own.

**Cost.** The error of such a batch waits for its other keys.
