# A gRPC gateway that stops loses the outcomes of writes that have run

**How it showed.** In 4 of 21 stops, clients lost responses of 4 MB and saw `UNAVAILABLE`. So did any call that outlasted the drain, or whose connection was cut off.

**Who found it.** The review of `98c567c`.

**Cause.** The socket was closed while the client still sent, which draws a reset. And open calls were dropped with their connection, unanswered.

**Fix.** The gateway reads until its client closes, for 20 s at most. Before it ends a connection itself, it answers every open call with `DEADLINE_EXCEEDED`, and gives that a second to leave.
A connection that has not finished its TLS handshake has no call, so a stop closes it at once.

**Test.** `a_gateway_that_stops_delivers_the_last_of_its_responses`, `a_write_that_outlasts_its_gateway_is_told_that_it_may_have_run`, `a_stop_does_not_wait_for_a_handshake_that_never_comes`.

**Cost.** A stop waits for clients to close their connections, and can take 22 s in place of 20.
