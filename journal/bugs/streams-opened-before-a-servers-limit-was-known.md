# Streams opened before a server's limit was known

**How it showed.** Of 40 write streams that were opened together to a forwarded Go server with `MaxConcurrentStreams(10)`, 9 to 17 ended as `INTERNAL`. None of those had run. Of 30 watches, 7 failed so and 3 waited for good behind the others.

**Cause.** Up to 100 streams waited for a new connection, and were all sent before the server's settings had come. The server reset the excess with `REFUSED_STREAM`. That cannot be retried, since gRPC's C core also uses it for calls that have run.

**Fix.** A connection for streams is ready once it has answered one ping, which the settings precede. The streams that do not fit then choose another connection. Letting HTTP/2 queue them would have left a watch waiting behind others that never end.

**Cost.** One round trip for each new connection, which a stream pays if no other is open at its server.

**Test.** `streams_that_open_together_keep_to_their_servers_limit_for_a_connection`.
