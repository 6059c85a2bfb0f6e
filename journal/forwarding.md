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

## Not done

TLS and Unix sockets to the server, slots that several services share, and a count of slots that adapts. No server but grpcio and h2's was tried.
