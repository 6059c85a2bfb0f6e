# The gRPC gateway's last GOAWAY ended a busy connection, and writes that had run were `UNAVAILABLE`

**How it showed.** Six grpcio clients made bursts of 500 writes for 45 s. With a SIGTERM every few seconds, 151 writes that had run ended as `UNAVAILABLE`, so a client that tries again would run them twice.
Since `e8e083c` a running gateway also [asks connections to leave](grpc-tables-pass-the-limit.md), and there it was 278 of 176,000. After the fix it was none of 542,732 that ran with SIGTERMs, and none of 538,500 without.

**Found by** a tester of this round's fixes, with stock grpcio.

**Cause.** HTTP/2 sends a GOAWAY and a ping, and names its last stream when the ping is answered. grpcio puts that answer ahead of calls that it has queued, and each of those has a WINDOW_UPDATE.
h2 0.4.21 ignores a later stream's other frames, but takes that one as an error of the connection. The gateway also counted each ignored stream as malformed, and would stop reading after enough of them.

**Fix.** From that answer on, `Door` gives the frames of later streams a kind that has no meaning, so HTTP/2 skips them. Only their DATA passes, so that the connection's window is given back. Such streams no longer count as malformed.

**What was left.** A response that had begun, and was still unfinished when a connection's time to leave was over, ended with the connection, as `UNAVAILABLE`. [It is now reset](a-begun-grpc-response-is-lost-with-its-connection.md).

**Test.** `calls_that_cross_the_last_go_away_cost_no_other_its_outcome`, `streams_are_let_in_until_the_last_ping_is_answered_however_the_bytes_are_cut`.

**Cost.** What a client sends is copied twice more, with an allocation for each read. The time was not measured. A request's trailers that come after that answer are skipped too, but gRPC has none.
