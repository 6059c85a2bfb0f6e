# Stock tonic code, and tokio in handlers

**The problem.** A team that had its services in gRPC had to rewrite them, and its first `tokio::time::sleep` in a handler panicked.

tonic's generated code is a tower service over `http::Request` on both sides. So we replace only what is under it. One oncue message holds the headers,
the trailers and gRPC's framed bytes, untouched, and the gateway is the same channel behind an HTTP/2 server.

## Against HTTP/2

    cargo run --release --manifest-path interop/Cargo.toml --bin narrow -- http2    # or oncue; add --open-pages 8 for the highest rate

Pages have `narrow`'s 300 calls, and 13.5 ms of handlers. They go to four leaves of two CPUs from a builder of four, on loopback, on a 32-vCPU Intel guest.
Both transports have their defaults, so only oncue encrypts. These are three pairs of runs, taken in turn, of 4 s at 100 pages a second and of 2 s with eight pages open.

| | HTTP/2 | oncue |
|---|---|---|
| a page's p50, in ms | 8.8, 9.7, 12.9 | 5.3, 5.5, 5.7 |
| its p99 | 22.1, 25.5, 76.5 | 9.5, 9.6, 9.9 |
| pages with holes, of 397 | 0, 0, 7 | 0, 0, 0 |
| CPU a page outside handlers, in ms | 20.7, 22.0, 26.5 | 11.6, 12.1, 13.0 |
| whole pages a second, with eight open | 173, 177, 193 | 376, 408, 415 |
| CPU a page outside handlers then | 23.6, 22.3, 21.4 | 12.8, 11.1, 10.8 |

Half an hour earlier the machine was faster, and with four pages open HTTP/2 did 232 a second and oncue 417.

**The goal was half of HTTP/2's CPU, and it is missed: 0.56, 0.55 and 0.49** at the low rate, and 0.54, 0.50 and 0.51 at the high. Three designs were measured, in runs of 3 s. The machine drifts, so compare only within a row.

| design | CPU outside handlers, in ms: before | after | |
|---|---|---|---|
| 1. The task is woken as calls end | 19.4 on HTTP/2 | 11.8 | kept, as `page` |
| 2. It is woken once a round | 12.9 | 11.4 | kept, as `fan_out`. Its p50 rose from 4.8 to 5.4 ms, since decoding no longer overlaps the wait. |
| 3. Any answer waits an eighth of its request's own wait, for others to the same caller | 12.8 | 11.4 | not kept. It delays prompt calls of every workload, and was not measured against their SLO. A quarter gave no more. |

With the second, the profile of the time outside handlers is roughly: `sendmsg`, 23%; sleeping, waking and `recvmmsg`, 13%; the builder's task, most of it tonic's own
allocations and header maps, 15%; the protocol on the builder's cores, 11%; and the rest on the leaves, where no function has over 2%. A handler of 45 µs is too long for its answer
to wait for the next, so prompt answers leave in a datagram each.

## Decisions

**A server needs the descriptors.** Generated code tells neither its methods nor which of them stream. We could have let any method in and carried its path in the message. But a stream of one
message looks just like a unary call, so a streaming handler would have run, and methods would have shared their figures. It costs a line in `build.rs`.

**A read may be called as a write.** Both sides used to have to agree. Then a gateway would need every service's list, and listing a new read would need every process to change at once.

**A request is forwarded at its first whole message,** and not at its end. The caller of a duplex method waits for an answer before it ends, and would have got a timeout in place of `UNIMPLEMENTED`.

**A call with no deadline gets 40 ms.** In gRPC it waits for ever, so it had 15 s at first. That [broke the promise of 50 ms](bugs/grpc-call-without-deadline-takes-seconds.md).

**That a handler has changed nothing is told by a status's source.** Its code or its metadata would pass through `?` from a nested call, and a write that had run would be tried again.

**A page is a scope,** kept in a task-local. A channel for each page would have meant making every generated client again for each page.

**Cores enter a tokio runtime, once.** Spawning each handler on tokio would have taken it off the cores whose time the scheduler predicts. Entering at each poll would have had all cores count
references to one handle. A single-threaded runtime is not used, since the thread that calls `serve` blocks it.

**The limit on a message rose** from 1 MiB to 4 MiB and 64 KiB. Sending parts instead would have needed a second layer to keep them, expire them and run the whole once.
The rise failed `a_round_trip_that_is_claimed_in_order_to_keep_grants_for_longer`, with 19 of a sound caller's 60 calls unanswered. Probation began after 16 wasted grants, and few
grants of 4 MiB fit the link at once, so a broken peer took several times as long to get there. A wasted grant now counts once for each MiB.

**`interop/` is a workspace of its own.** Ours once replaced `tonic-prost-build` with [a stand-in](etcd-client.md), and Cargo would not have both. Building there also showed that depending on
`oncue-names` as the workspace does would have made every user of tonic build etcd's client.

**A wrong guess.** The channel dropped its copy of a request once that was sent, to free tonic's 8 KiB buffer. The body still held the same buffer until the response came.

## tonic's successor

tonic's repository, now `grpc/grpc-rust`, has a new official crate named `grpc`. We read it at `f942524b`, of 30 December 2026, and built nothing against it.

**It can run on oncue, at the same level as tonic does.**

| side | where oncue would go in | why not lower |
|---|---|---|
| client | Generated clients take any `grpc::client::Invoke`, which is public. It gives a pair of streams whose messages encode themselves. A unary adapter would keep the one message, and make its call when that has been sent. | The transport under its `Channel` is exported only with the feature `__unstable`. It is also for one address that the balancer has chosen, so oncue could neither hedge nor choose a page's replicas together. |
| server | `Service::register_methods` gives each path with a handler, and the trait `Handle` is public. `Service::descriptor` lists the methods, which tonic's code never did. | `Listener` is sealed, so nothing from outside can be put under its `Server`. |

So its name resolution, balancing and channel credentials would be left out, as tonic's are. Our envelope holds only gRPC's own headers and bytes, so a client of one library could call a server of the other.

No adapter is written, since version 0.10 calls itself a preview that is not for production. Nothing outside `crates/tonic`, the gRPC gateway and the client for etcd would have to change when tonic goes.

## How the gateway ends a connection

- **Stopping.** On SIGTERM it tells its clients to go elsewhere, and gives their calls 20 s. Those that are still open then end as `DEADLINE_EXCEEDED`, or as `INTERNAL` if their response has begun or the socket has no room. Calls that come over a second after the signal do not run.
  It ends when its clients have closed their connections, since until then their outcomes may be on the way. That is up to about 60 s for one that is frozen or gone, and 200 s for one that reads slowly. Its port is free at once.
  A second signal ends it at once, also as process 1 of a container. That costs only such clients their outcomes.
- A streaming call is refused once it has sent a message or ended its request. One that does neither waits for its deadline.

| limit | |
|---|---|
| connections | 10,000, or `--connections-max`. Further ones are closed, and those that have made no call for 20 s are then asked to leave. Their own buffers are beyond the memory for calls: about 50 KiB each, and up to about 1 MiB for one that means harm. |
| HTTP/2's tables | What a connection has needed beyond 320 calls at once, or 24 methods, counts as memory for calls until it closes. While that takes over a quarter of the memory, such connections are asked to leave, and have 80 s, or a second or two once no call is open. If it takes three quarters and the rest is full, they are cut off after 5 s. If all, one that needs more can open no further call. |
| calls on a connection | 1,024, and 2,048 with the writes that it has given up. Such a call counts, with its memory, until its server has answered or its deadline has passed. |
| what a connection has sent in vain | After a million frames that no call has read, or 512 streams that were reset for an error, it is asked to leave, and has 80 s. |
| a request's metadata | 32 KiB. Several times that makes HTTP/2 close the connection, and its other calls end as `INTERNAL`. |
| malformed or oversized requests on a connection | 64 more than its calls. It is then read no further, is asked to leave, and has 80 s. |
| memory for calls | 256 MiB, or `--buffers-mib`, of which one connection gets half at most. Beyond it calls are `UNAVAILABLE`. At twice that, responses are lost, as `INTERNAL`. |
| a client that leaves any response untaken | is cut off after 20 to 22 s. Its open calls first end as `DEADLINE_EXCEEDED`, which may wait up to 60 s for room in its socket. What is unfinished then is reset, which may wait as long. It keeps its place until it closes or is silent for 40 s, up to 60 s more. While it has a refusal for which there was no memory, its further calls stay unread. |
| a client that is silent or gone | is cut off after 20 s in its TLS handshake or its preface, or when TCP gives its machine up. The row above, and a limit of 40 s without taking a waiting byte, hold only [while the gateway lacks room](bugs/a-begun-grpc-response-is-lost-with-its-connection.md). |

## The interoperability tests

`cargo xtask interop` runs the unary cases of [gRPC's interoperability specification](https://github.com/grpc/grpc/blob/master/doc/interop-test-descriptions.md) against a tonic server on oncue: from tonic on oncue,
and from Python's `grpcio` through the gateway, with TLS and without. `interop/` is built apart from the workspace, by the unmodified `tonic-prost-build`.
