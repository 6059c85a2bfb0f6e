# A stop resets a closed TLS client

**How it showed.** A TLS client sent 150 quiet binary appends in an outage and closed. The gateway was stopped, and the last of them were lost in 3 of 3 runs. It exited with 1. Plain TCP lost none.

**Who found it.** An independent model's test.

**Cause.** The gateway hung up with `close_notify`. That is data, so the closed client's kernel answered with a reset, and dropped what it had not sent. [The earlier fix](a-stopping-gateway-drops-writes.md) spared only clients of the classic text commands.

**Fix.** A stop sends no `close_notify` to a client whose last request was a quiet write. It reads on for a second. If a request that wants a reply comes, the client is reading, and gets `close_notify`. Otherwise the hang-up is TCP's alone.

Hanging up so at once was not built. Dalli marks a gateway as down after such an end, and would meet it within any `multi`.

**Test.** `a_stop_sends_no_close_notify_to_a_client_that_may_have_closed_behind_quiet_writes`.

**Cost.** A stop with such a client takes up to a second longer. A `multi` whose fence is not read within that second meets the bare end.

**What is left.** A client that begins its quiet writes only after the hang-up, and closes without reading, [still resets its connection](quiet-tls-writes-after-a-hang-up-are-lost.md). The stop then exits with an error.
