# Frames that no call read cost a sound gRPC connection, and writes that had run were `UNAVAILABLE`

**How it showed.** One grpcio channel made writes of 300 ms, and also streamed small messages to a method that the gateway refuses. The link had 10 ms each way.
HTTP/2 closed the connection with `too_many_data_frames` about once a second. In 20 s, 80 of 276 writes had run and ended as `UNAVAILABLE`. With a policy of retries, 75 of 188 ran twice.
A tonic client with 40 KB of metadata in every third call lost its connection 9 times in 15 s, and the outcomes of 215 writes with it. Now all three keep their connections, and each write runs once.

**Found by** a tester of stock clients, at `652b176`. It was a hole in [an earlier fix](refused-grpc-calls-cost-their-connection.md).

**Cause.** The `h2` crate has three limits for a connection's whole life, and ends it at once at any of them: some 2,000 short frames that nobody has read, 100 empty frames, and 1,024 streams that it has reset for an error.
The gateway read only the first frame of a refused call. Those that were on their way behind it counted, and so did the body of a call that `h2` itself refused for its metadata.

**Fix.** The limit on unread frames follows the connection's window, which is now the largest there is, so it allows four million. The gateway's own pace of reading bounds its memory, as before.
The gateway counts unread frames and such resets too (`grpc-gateway/src/wear.rs`). After a million of the first or 512 of the second, the client is asked to leave, and its open calls end as usual. After 768 resets no further stream is let in.
Empty frames are kept from `h2`. Its limit on resets stays, since that also bounds what waits for a client that does not read.

To mark the frames of a stream that was reset as its last, which `h2` does not count, was not tried. It would miss those that are read before the reset is written.

`h2` can still close a connection at once: for a broken frame, for a burst that passes a limit before its client has left, or for one request with several times the metadata that is allowed.
Its open calls are then [reset](a-begun-grpc-response-is-lost-with-its-connection.md). Beside requests with 200 KB of metadata, grpcio's writes ended as `INTERNAL` and ran once, where they had run up to three times.

**Test.** `messages_for_a_call_that_was_refused_do_not_cost_its_connection`, `calls_with_too_much_metadata_do_not_cost_their_connection`, `empty_frames_do_not_cost_their_connection`,
`a_client_is_asked_to_leave_after_a_million_frames_that_nobody_read` and `a_client_is_asked_to_leave_before_its_malformed_calls_cost_its_connection`.

**Cost.** Such a client connects again now and then. A connection's uploads in flight are bounded by its sockets and by 1 MiB for each call, where all its calls shared 1 MiB. So on a slow link a small call may wait behind more of them: beside 100 refused uploads of 1 MB, at 10 ms each way, 136 small writes were made in 20 s, where it was 310 (one run each).
On loopback, three clients made 12,506 calls of 1 MB in 20 s, and 12,165 before, in one run each.
