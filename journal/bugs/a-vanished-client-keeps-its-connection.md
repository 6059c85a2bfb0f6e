# A vanished client keeps its connection

**How it showed.** A client whose machine went with a reply on its way was still connected after 85 s.

**Who found it.** An independent model's test.

**Cause.** Keep-alive does not run while data is unacknowledged.

**Fix.** Each connection asks the kernel every few seconds whether its peer has acknowledged anything in 50 s of retries. `TCP_USER_TIMEOUT` is shorter, but also ends a client that is there and does not read.

**Test.** `only_a_peer_that_has_long_ignored_retries_has_gone`.

**Cost.** Each connection keeps a timer, and an idle one wakes every 5 s.
