# Silent gRPC connections that had filled the tables had all calls refused for 79 s

**How it showed.** 230 connections sent 2 KB each, once, and answered no ping. Another client's writes were all refused as "the gateway is full" for 78.6 s. Now it is under 2 s, as it was before `c143eef`.

**Found by** a tester of `c143eef`, which [took away the cut-off for tables](grpc-cut-off-for-tables-loses-an-outcome.md).

**Cause.** Every connection that was asked to leave for its tables had 80 s, even one that had no outcome to lose.

**Fix.** Such a connection is cut off a second after it was asked, or later, once it has for a second had no call open and no response unsent. One that [keeps a call open](open-grpc-calls-keep-full-tables.md) had 80 s until a later fix.

**Test.** `a_silent_client_with_no_call_open_soon_loses_its_tables`. Two checks that `c143eef` had dropped are back, as `a_client_that_keeps_its_tables_and_a_call_open_is_cut_off_in_the_end` and `the_tables_of_a_silent_client_do_not_wait_for_its_call_to_end`.

**Cost.** If an idle client needs over a second to hear the GOAWAY, a call that it makes meanwhile can end as `UNAVAILABLE`. That call has not run.

A tester found that such a connection can have outcomes to lose after all: they may lie in its socket. With a link that stalled for 30 s, 599 of 600 writes that had run ended as `UNAVAILABLE`.
So a connection that has ended now waits 40 s for a silent client, as an open one does, where it waited 20, and keeps its place for that long. `a_connection_that_has_ended_outlasts_a_stall_of_its_link` shows it.
