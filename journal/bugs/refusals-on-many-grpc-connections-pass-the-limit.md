# Refusals on many gRPC connections passed the gateway's limit on memory

**How it showed.** 500 connections that made calls which were refused, and read nothing, took 866 MiB of a gateway with `--buffers-mib 32`. With 450 fields of one byte in each call they took 2,435 MiB.

**Who found it.** Not recorded.

**Cause.** A refusal that found no room was still queued, and a connection could have 1,024 of them. HTTP/2 opened every stream that it could read before the gateway heard of any, and queued resets of its own for malformed ones.

**Fix.** The gateway lets a connection's streams in one at a time, and charges for each before it reads the next. While a refusal that found no room is unsent, or a reset of HTTP/2's own cannot be written, the start of the next stream stays unread. Neither needs a window, so a client that reads is never stuck. HTTP/2 also remembers its resets for 5 s, so a client whose malformed streams outnumber its calls by 64 is read no further.
No client is cut off early for it any more, so one that pauses still learns every outcome. A call that is refused at once no longer takes the room that is kept for responses. A field is charged at what it takes, and not at what HTTP/2 counts. The same two floods now take 71 and 69 MiB.
A body is charged for when its call takes it, so reading also pauses after every 32 KiB of frames. That brought a flood of one-byte frames from about 220 MiB to 135.

What HTTP/2 keeps for a connection was still outside the limit, until [a later fix](grpc-tables-pass-the-limit.md).

**Test.** `refusals_that_many_connections_leave_unread_stay_near_the_limit_on_memory`, `so_do_the_resets_of_streams_that_are_malformed`, `a_client_that_pauses_at_a_full_gateway_learns_every_outcome`.

**Cost.** At a full gateway a connection's calls are refused one after another, with a write for each. A client that reads nothing keeps its charges for 20 s, and not 3. With room to spare, 100,000 pipelined calls that were refused took 8.4 µs of CPU each, against 9.9 before, in one run on a busy machine.
