# A reply hides a reset from a stop

**How it showed.** A client sent quiet meta sets in an outage and closed, and [its connection was reset with writes unsent](a-late-reply-resets-a-closed-client.md). The gateway exited with 0 in 2 of 6 stops.

**Who found it.** An independent model's test.

**Cause.** The kernel reports a reset once. If the write of a reply met it first, the error was thrown away, and the last read found a plain end.

**Fix.** The socket keeps the error of a failed write, flush or TLS hang-up, and gives it to the read that finds the end. `EPIPE` does not count, since it follows the client's own end, and so all its input. A reset after `noreply` or quiet writes is now logged too, since one that is read before the signal is no part of the stop.

Counting it in `failed_noreply` was not built. Every client that closes with a reply unread would raise that alert.

**Test.** `a_reset_counts_against_a_stop_though_a_reply_meets_it_first`.

**Cost.** The warning also comes for a reset that lost nothing.
