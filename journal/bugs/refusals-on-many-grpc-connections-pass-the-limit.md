# Refusals on many gRPC connections pass the gateway's limit on memory

**How it showed.** 500 connections that made calls which were refused, and read nothing, took 772 MiB of a gateway with `--buffers-mib 32`. All but one were cut off within four seconds.

**Cause.** A refusal that finds no room is still queued, and its client has [up to 3 s](grpc-refusals-take-unbounded-memory.md) to take it. A connection can have 1,024 of them, which is about 1.5 MiB.

**Fix.** None yet, and none has been tried. To cut such a client off at once would lose the outcomes of an honest client's writes. To stop reading from it would not do alone, since one read can open all its streams.
Meanwhile `--connections-max` is the bound.

**Test.** `refusals_that_many_connections_leave_unread_stay_near_the_limit_on_memory`, which is expected to fail.

**Cost.** None.
