# A gRPC response that has begun is lost when its connection's time is over, and its write is `UNAVAILABLE`

**How it showed.** Stock grpcio read a response of 3 MB at 100 KB/s, and the gateway had a SIGTERM after 2 s. That write, and the small ones that were taken until a second after the signal, had run and ended as `UNAVAILABLE`. A client that tries again runs them twice.
A running gateway does the same to a response that still has no window when its connection is cut off, or that is still unread after [the time that a slow reader has](slow-grpc-reader-loses-its-outcomes.md).

**Found by** the author of `c143eef`, and on real processes by a tester of it.

**Cause.** A response that has begun cannot be replaced by a status, and a client's library calls the end of a connection `UNAVAILABLE`.
At a stop the process ends after 22 s. The client's next frame then resets the connection, and the kernel drops the outcomes that it holds.

**Fix.** **It is open.** Later calls no longer run, and a running gateway waits for a slow reader. A response that waits for its window could be ended with RST_STREAM, but hyper gives no way to send one once it has the whole body.
To write it past hyper is untried. Nothing can overtake bytes that are already in the socket, so a process that must end cannot save those outcomes.

**Test.** `a_write_whose_response_has_begun_has_an_outcome_when_the_time_to_leave_ends`, which is expected to fail.

**Cost.** None yet.
