# The first write after a close is lost

**How it showed.** pymemcache sent `incr` with `noreply` in a loop while its gateway got SIGTERM. It sent 974 without an error, 973 were saved, and the gateway exited with 0.
So a restart of a gateway lost one write on each pooled connection, however long after the restart that was sent.

**Who found it.** A model that tried to break [the fix for dropped writes](noreply-writes-are-dropped-in-silence.md).

**Cause.** A plain close only says that the gateway will send no more. The client's kernel accepts the next write, and learns from the answer to it that nobody is reading.

**Fix.** A client's socket has `SO_LINGER` of zero from the start, so that closing it resets it, even when the process is killed. The gateway sends a FIN first, so a client that is reading finds an ordinary end.
It closes plainly if the client ended the connection, or if replies are still unsent. Such a client is about to read, and finds the end that way.

That was half of it: on a loaded machine the same loop then lost 11 of 923. The gateway stopped reading when it first found the socket empty, but closed it only after its last reply, up to a timeout later.
It now reads on until it finds the socket empty while it owes nothing, for up to a second.

**Test.** `a_gateway_that_stops_reads_a_connection_for_as_long_as_it_keeps_it_open`, `the_first_write_after_a_gateway_has_stopped_or_died_gets_an_error`, `a_gateway_that_stops_cuts_off_no_reply_to_a_slow_reader`.

**Cost.** Up to five more system calls for each connection. A last reply that the network loses is not sent again, and its client gets an error. A write that crosses the reset on the wire is still lost.
