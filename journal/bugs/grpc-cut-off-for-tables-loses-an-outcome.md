# A gRPC connection that was cut off for its tables lost the outcome of a write that had run

**How it showed.** A write's response of 100 KB waited for its window while 15 other connections filled a limit of 16 MiB with tables. The client called 30 more paths and opened its window. It got a TCP reset after 1.5 s, which a library calls `UNAVAILABLE`. Now the response comes at once.

**Found by** a tester of `e8e083c`, which [began to charge for the tables](grpc-tables-pass-the-limit.md), with raw frames.

**Cause.** The gateway stopped reading at the stream that had no room, so it never saw the WINDOW_UPDATE behind that. It then closed the connection, and a response that has begun cannot be replaced by a status.

**Fix.** The cut-off is gone, since any response that needed more than its second would still be lost. Such a connection is read on, but [its new streams are kept from HTTP/2](last-grpc-go-away-ends-its-connection.md), so its tables take no more.
It is asked to leave as the others are, and the last GOAWAY says that those streams have not run. 100 connections that each put 110 paths into HPACK's table, with filler, grew a gateway with that limit by 38 MiB, both before and after.

**Test.** `a_client_whose_tables_outgrow_the_memory_opens_no_more_calls_and_learns_its_outcomes`, which takes the place of the test that asked for the cut-off, and `nothing_of_a_late_stream_passes_before_the_last_go_away`.

**Cost.** Such a connection may keep its tables for 80 s and not 2, [if it has a call open](silent-grpc-connections-keep-full-tables.md), and the gateway refuses calls for as long as tables fill it. [That is now 5 s](open-grpc-calls-keep-full-tables.md). Its new calls wait up to a second for the GOAWAY.
Their bodies use up the connection's window meanwhile, so an earlier request that is still being sent may wait for its deadline. It has then not run.
