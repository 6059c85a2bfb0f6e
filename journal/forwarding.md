# Slots, and an unchanged gRPC server behind a host

## The problem

A trial built a feed in Rust, Python and Go. Each server had to be ported before it gained anything. With its model on another thread, an overload of the Python ranker gave 3,296 timeouts and no `Busy`: the host predicts starts from its own cores, and those were idle. A name could have only one process, and holding the GIL for 3 s ended the ranker.

## Slots

A service says how many calls it can have in progress. A call holds a slot from its start to its answer, and the host learns the mean of those times as it does a handler's cost. One more call starts at once while a slot is free, and otherwise after one interval, the mean time over the slots, for itself and each call ahead of it.

That forecast enters through the questions that admission already asks of the scheduler, as the greater of the cores' answer and the slots'. So grants, redirects, refusals and cutoffs needed no change, and a service without slots pays one test of an `Option` for each question.

| option | result |
|---|---|
| a semaphore in the handler | Not built. Its queue is as invisible as the threads' is. |
| declining when no slot is free | Not built. Any burst would be refused, though its deadlines had room. |
| a request waits in the host for as long as it would for a core, and then at its sender | Chosen. |
| a line in the host, of one call for two slots | Built, and removed: see below. It is the commit "Let a short line of calls wait in the host for a slot". |

A dropped read keeps its slot for the method's mean time, because its thread may still be working. A guard that the handler moves to that thread would be exact, but a forwarded server and a C service could not use one. What this gains by itself was not measured.

## Figures

`crates/forward/examples/forwarded_pages.rs` sends open-loop calls of 4 KB, with 100 ms each, to two grpcio 1.51 processes of two threads. Each call sleeps for 5 ms, so about 740 a second is the most that they can do. The baseline is tonic with round robin. All is on loopback, in the dev profile, **on 32 cores with a load average of about 80**, so every wake of a thread is slow and only large differences mean anything. Each cell has three runs of 3 or 4 s, taken in turn.

| load | plain gRPC | forwarded, 2 slots each | 3 slots each | 1,000 slots, which is as good as none |
|---|---|---|---|---|
| 100 calls/s: median, in ms | 6.2, 6.1, 6.0 | 6.9, 6.9, 6.6 | | |
| 1,400 calls/s: answered a second | 99, 79, 175 | 593, 582, 588 | 669, 683, 688 | 166, 121, 233 |
| the same: calls that were neither answered nor `Busy` | 3,922, 3,957, 3,687 | 0, 0, 0 | 0, 0, 0 | 2,835, 3,274, 2,183 |
| 90 pages/s of 16 calls: whole pages a second | 14, 14, 16 | 30, 30, 30 | | |
| 25 pages/s of 16 calls: median, in ms | 29, 41, 37 | 43, 44, 45 | 39, 33, 40 | |

The last row's columns are from different minutes.

- **Slots are the whole gain.** The same host without them collapses as plain gRPC does.
- **Below capacity, forwarding costs.** It added about 0.7 ms to a call here, and the host took about 0.5 ms of CPU for each, at every load. It was not profiled. A lane that has a deferred request looks at it every 20 µs, which is one suspect.
- **A slot is held for the hops as well as the work**, about 6.8 ms for 5.4. So with as many slots as threads the server reaches 80% of its capacity, and with one more 92%. At 25 pages a second, which is 54% of that capacity, two slots left 1 to 9% of the calls `Busy`, and three under 1%.
- At a load average of 150, two slots answered only 361 to 366 of 450 calls a second, where plain gRPC answered all. Three answered 398 to 442.

### The wrong guess: a line in the host

The idle time looked like the round trip of a grant. A line of requests that had already landed should have hidden it. At 1,400 calls a second it answered 598, 600 and 571, against 620, 593 and 579 without it, and pages of 16 took 45 to 51 ms, against 43 to 45. The time goes between the host and the server, which only a queue in the server can hide. A line also binds a call to one replica early. It may still pay where callers are a millisecond away, which was not tried.

## Forwarding

The forwarder is the server behind an `oncue-tonic` service, so metadata, traces and statuses take the path that they already had. It uses h2 directly, since it must tell a call that was never taken from one that was lost.

**When a write has not run.** Only two things prove it: the connection refused to send it, or a graceful `GOAWAY` named an earlier stream. HTTP/2 says that `REFUSED_STREAM` does too, but gRPC's C core also has that code stand for `UNAVAILABLE`, so it is not believed.

**Without descriptors.** Requiring them would have been simplest, and reflection needs a changed server. But a gateway sends a request's first message and does not wait for more, so a host that knew no methods would have run the first part of an upload as if it were all. A caller therefore marks a request that has ended, in one byte that older servers skip, and the host runs no other. Streams can later use the unmarked form.

**Pauses.** A slot that a late call frees would send one more call into a paused server, to time out in its turn. So a process that has said nothing through a whole call gets no more until it answers its health check, which is left open for that purpose. A status that comes at the deadline is no sign of life, since grpcio's core sends those while Python stands still. Python's health service shares the thread pool, so silence counts as a pause only while a slot is free.

## What the tests found

- **grpcio ends a late call twice**, at its deadline and again when the program gets to it. If the host's reset had crossed the first, h2 took the second for a fault of the connection, and other writes ended in doubt. It showed in 2 of 52 runs of the test that holds the GIL. The host now has h2 forget a stream as soon as it is reset.
- **One call with 30 KB of metadata failed another caller's write**, which had run, as `RESOURCE_EXHAUSTED`. Bad base64 in metadata ends grpcio's connection too. A limit in the host would have refused calls that Go's servers take, so such a call gets a connection of its own. grpcio may then take it, since its limit applies only once its settings are acknowledged.

## A connection for each call

Later tests with tonic, grpc-go, grpc-js and grpcio 1.86 showed that [clients shared a connection's fate](bugs/forwarded-clients-shared-a-connections-fate.md). The host had three ways to hold a connection: one for all unary calls, lines of 100 streams, and one alone for odd metadata. One pool replaced them.

| option | result |
|---|---|
| Share, with at most 20 calls and a count of resets on each connection | Not built by itself. It needs a rule for each server's limit, and does nothing for an unread upload. |
| Let no upload take all of a shared window | Not built. A server returns its window only in large parts, so each upload needs a good share, and a few stalled ones fill it. |
| Only streams that send get their own connection | Not built. A host without descriptors does not know which those are, and a cancelled download still sends a reset for each late frame. |
| Always a connection for each call | Not built. Thousands of watches would pass the 1,024 files that many servers have. |
| A connection for each call, and the first option beyond 256 | Chosen. |

Calls and streams went from a Go client through a gateway and a host to a Go server. Each cell has three runs of 2 s, taken in turn, in the dev profile **at a load average of 170 on 32 cores**. The later build also has other changes to streams, to the gateway and to the host, so the figures are not this change's alone.

| | before | after |
|---|---|---|
| a lone call: median, in ms | 1.49, 1.80, 1.90 | 2.06, 1.56, 2.11 |
| 32 callers: calls in 2 s | 6,454, 6,909, 6,555 | 5,950, 6,306, 5,272 |
| the same: the host's CPU for a call, in µs | 161, 155, 160 | 188, 193, 193 |
| the same: the server's | 116, 123, 122 | 227, 232, 231 |
| a lone stream of one message: median, in ms | 2.45, 2.22, 2.33 | 2.77, 2.62, 2.72 |
| a lone download of 16 MiB: median, in ms | 95, 94, 112 | 93, 94, 121 |

The cost is in calls that come together, which no longer share reads and writes of a socket. It nearly doubles the CPU of a server whose handler does nothing. Small unary calls could share earlier than streams do, which was not tried.

A unary response's window fell from 8 MiB to a stream's 256 KiB, since any connection may serve either. That matters only if the server is on another machine.

With 600 streams at once, a tenth of them cancelled, at a Go server that retired its connections every 200 ms, none of the other 6,595 failed. Nor did any of 11,247 unary calls there.

**A refused write is still not sent again.** Nothing new shows that `REFUSED_STREAM` proves it never ran. With a connection of its own it met no refusal: at grpcio 1.86 with a limit of 8, all 1,264 writes succeeded beside another client's late reads. A `GOAWAY`'s last stream is now believed whatever its code, as HTTP/2 has it.

## Not done

TLS and Unix sockets to the server, slots that several services share, and a count of slots that adapts. Java's and .NET's servers were not tried.
