# A watch outlived its frozen server

**How it showed.** A forwarded server was stopped with `SIGSTOP`. Its host sent it no more calls, but a read stream was still open after 100 s, so its client never moved to another replica.

**Cause.** A stream has no deadline, and its host and its gateway both went on answering. Nothing passed the server's silence on.

**Fix.** While a health check is half a second overdue and the server has streams, the host opens a new connection and pings once. If that gets no answer in 5 s, it closes the streams' connections.

The health check alone would not do, since a Python server whose threads all run streams answers none, and its streams are sound. Pings on the streams' own connections would not do either, since stock servers close a connection that pings often.

**What is left.** A server whose library answers while its handlers are stuck keeps its streams, as it does with HTTP/2's keepalive.

**Test.** `streams_end_at_a_frozen_server_and_go_on_at_a_busy_one`.
