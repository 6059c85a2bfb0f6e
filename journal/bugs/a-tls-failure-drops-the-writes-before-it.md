# A TLS failure drops the writes before it

**How it showed.** A text client on OpenSSL 3 sent 1,000 `noreply` sets behind a fence that timed out, and read the gateway's hang-up. The last 341 were never saved. Nothing was logged or counted. An oversized set or a stop did the same.

**Who found it.** An independent model's test.

**Cause.** The gateway hangs up on such a client without `close_notify`, and OpenSSL answers with a fatal alert. tokio-rustls returns that error ahead of the text that it decrypted in the same read. The connection left at the error.

**Fix.** A TLS stream gives out all that it has decrypted before it fails. An alert then counts as an ordinary end, since it comes behind all that the client sent, so a stop exits with 0.

Sending `close_notify` would avoid the alert, but a client that closes with that unread loses what its kernel has not sent. It was not built.

**The other ways in which received input is dropped.** These were found by reading the code.

| end | outcome |
|---|---|
| A damaged TLS record. | What came before it was dropped too, and is now taken. The rest cannot be read. |
| A connection hoards memory, loses its seat, or outlasts a stop. | Its unread and unstarted requests are dropped. |
| A client falls silent within a write after a hang-up. | The half is dropped. |
| A reset, or an end without `close_notify`. | What had arrived is read first. |
| A failure in the read that ends a handshake. | It counts as a failed handshake, and no request is taken. |
| Input behind `quit`, or half a request at the client's own close. | It is no request. |

The first three said nothing of writes. Each is now logged, and counts once in `failed_noreply`, if the connection has sent a `noreply` or quiet write. The gateway does not know of a first such write that it has not read.

**Tests.** `writes_that_come_together_with_a_tls_failure_are_all_taken` and `a_connection_that_loses_its_seat_with_writes_unread_counts_as_a_failure`.

**Cost.** `failed_noreply` can count a connection whose unread input held no write.
