# The gRPC gateway cut off a client that read slowly, and small writes that had run were `UNAVAILABLE`

**How it showed.** Stock grpcio read steadily at 100 KB/s, and made a small write each second. Behind two responses of 4 MB, 18 and 21 of 29 writes had run and ended as `UNAVAILABLE`. Now none does.
Behind one of 3 MB, with a SIGTERM after 2 s, it was 22, of which 20 were taken after the signal. That left the large one and two small ones, which [a later fix saves](a-begun-grpc-response-is-lost-with-its-connection.md).

**Found by** a tester of `c143eef`. It is older than that.

**Cause.** The GOAWAY, its ping and all statuses waited behind over 20 s of data. A gateway that was stopping took new calls until that ping was answered.
A cut-off gave the statuses a second to be written, and then closed the socket. The client's next frame reset the connection, and the kernel dropped the outcomes that it held.

**Fix.** A second after a stop, new streams are [kept from HTTP/2](last-grpc-go-away-ends-its-connection.md) even if the ping is unanswered, so they do not run.
A cut-off goes on writing for as long as it is the socket that has no room, up to 60 s. With 20 s, 9 and 12 of those writes were still lost.
It then ends only its own direction, and reads on until the client closes or is silent for 20 s, up to 60 s.

**Test.** `a_gateway_that_stops_runs_no_late_call_of_a_client_that_has_yet_to_answer`, `a_slow_reader_that_is_cut_off_learns_that_its_write_may_have_run`, `a_client_that_is_cut_off_and_still_sends_is_not_reset`.

**Cost.** A client that leaves its socket full keeps the memory of its responses and tables for up to 60 s after its cut-off, and not one. If it takes no byte, the kernel ends that after 40 s in all.
One that does not close then keeps its place among the connections for 20 to 60 s more. At a stop, the calls of a client that needs over a second to hear of it are not run, and it learns so only from the last GOAWAY or the connection's end.
Their bodies use up the connection's window meanwhile, so an earlier request that is still being sent may not run either.
