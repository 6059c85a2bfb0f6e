# gRPC connections that fill the tables and keep a call open have all other calls refused

**How it showed.** A connection with a write open fills the gateway's memory with HTTP/2's tables, and answers no ping. Other clients' calls are refused as "the gateway is full" until its calls and responses have ended, or for 80 s.
If it also leaves its socket full, that is [up to 60 s more](slow-grpc-reader-loses-its-outcomes.md). With the default limits it takes about 230 such connections. No answer is wrong.

**Who found it.** A tester of `c143eef`, as what a fix for [connections with no call open](silent-grpc-connections-keep-full-tables.md) would leave.

**Cause.** Only closing a connection frees its tables, and one with a call open is given the time for the longest call.

**Fix.** Once the memory is full, and tables take three quarters of it, every connection that is charged for them has 5 s to leave. It is then cut off, with a second for its socket and not 60.
A cut-off for tables used to [lose the outcomes of writes that had run](grpc-cut-off-for-tables-loses-an-outcome.md), and is safe now that [unfinished streams are reset](a-begun-grpc-response-is-lost-with-its-connection.md).
With 230 such connections to a real gateway, another client was refused for 5.9 s, where it was 60.5 s.
At first they had to take all of it. A tester who attacked that stayed just under the limit with 212 connections, whose open calls took the rest.

**Test.** `tables_that_stay_just_under_the_limit_shut_others_out_too`, `a_silent_client_with_a_call_open_does_not_have_others_refused_for_long`, `a_slow_reader_is_not_waited_for_once_tables_have_filled_the_memory`, and `one_whose_tables_leave_some_room_first_has_the_time_for_its_longest_call` for the others.
`the_tables_of_a_silent_client_do_not_wait_for_its_call_to_end` had a quarter of the default patience, and so was less strict than the test that `c143eef` took away. It has the default limits again.

**Cost.** An honest client that has had over 320 calls at once, or over 24 methods, is cut off with the rest. Its calls that need over 5 s more then end as `DEADLINE_EXCEEDED` or `INTERNAL`.
Connections whose tables stay just under three quarters still have 80 s, and can fill what is left with calls, as any clients can. Those that leave a few MiB free have 80 s too, and large calls are refused meanwhile: 208 of them kept out one of 3 MB for 55 s.
