# A page's many calls to one server as one request

**The problem.** On `narrow`, a page brings each of four leaves 75 calls and 3.4 ms of work. To start each call within 1 ms, a leaf dropped most of them and granted them back a few at a time. A page took 3.5 to 4.1 ms of CPU outside its handlers, where hand-batched tonic took 1.8.
A trial that packed each leaf's calls into two requests by hand took 2.0. But it served fewer pages, since a core idles for a round trip between two long calls, and with a longer limit on the wait its p99 was three times tonic's.

## Where a batch is made

| option | verdict |
|---|---|
| A new kind of frame, whose calls the server admits together. | It needs a new version of the wire, and every rule of recovery again. Not built. |
| Every method is batched, unasked. | A caller cannot know whether a handler waits, and calls that end together hurt a page that wants its first answers early. |
| Servers advertise which methods take batches. | It takes a frame, and the first page gains nothing. |
| **The shared `Method` says so, and a batch is an ordinary call to `name[]`.** | Chosen. An old server says that it has no such method, having run nothing. |

## Who divides it

| option | verdict |
|---|---|
| The caller, into requests of half a millisecond. | Each needs its own grant and answer, which on paper is 50 sends a page. A page of single calls takes 28. Not built. |
| The caller, into one request for each core. | That is the trial above. The parts end apart, and no core reads its socket while all are in long handlers. |
| The server, which queues a task for each turn. | A queue's entry goes before every neighbour's once it is 0.7 ms old, so the rest of a batch would starve them. Not built. |
| The server, with helpers that wake the handler's task. | That task would send the answer only after the turns of the next batch. Not built. |
| **The server, with one worker for each core, and a claim in the ledger for the rest.** | Chosen. The last worker answers. The next batch is granted as this one ends, so batches run in order and no core idles between them. |

## When its server fails

A page's calls to one server are for several shards, which have different replicas. So no other server can answer the whole batch.

| option | verdict |
|---|---|
| Batch only the calls that have the same replicas, and leave all to the transport. | Eight servers have 56 sets of three, so batches would have five calls. And in a rolling upgrade the old servers would pass all their batches to the first new one. |
| A timer in the page, which looks whether the server is silent. | It wakes the builder twice for each page. |
| **A batch has one replica, and ends early if that is silent. Its calls then go alone.** | Chosen. Declines, refusals and old servers take the same way. |

The price is that a batch is never hedged. One that meets a stall is given up only after its usual time and a probe, and its work is then done twice.

## The first timings

These are one run each of 3 or 4 s on a quiet guest, at `Send a page's many calls to one server as one request`. CPU is the builder's and the leaves', outside handlers, in µs a page.

| | tonic, batched by hand | a `Page` of single calls | batched, in turns of 150 µs | of 300 µs |
|---|---|---|---|---|
| pages a second, with four open | 542 | 494 | 519 | 529 |
| their p99, ms | 9.7 | 9.9 | 12.8 | 11.6 |
| their CPU | 901 + 913 | 1,897 + 2,150 | 808 + 1,336 | 831 + 1,226 |
| p50 and p99 at 110 a second, ms | 5.2, 14.1 | **3.1, 7.4** | 5.1, 14.1 | 4.9, 14.8 |
| `narrow` on four servers at twice its rate: calls in time, % | 95.18 | 99.89 | 99.90 | 99.94 |
| its pages' p50 and p99, ms | 4.0, none | 3.4, 12.5 | 2.9, 11.3 | 2.6, 9.3 |
| its transport, % of the servers' cores | 2.5 | 3.1 | 1.1 | 1.1 |

The last three rows compare with `grpc-batched`. In them the benchmark declares its service batched, as a user would, and records one wait for each batch.

| other pages: p50 in ms; CPU | tonic, batched by hand | single calls | batched, in turns of 150 µs |
|---|---|---|---|
| 24 calls | 1.2; 2,274 | 1.0; 1,635 | 1.1; 1,731 |
| 1,000 calls of 2 µs | 2.2; 3,879 | 2.7; 6,959 | 2.8; 4,586 |
| 100 calls of 4 KB, with answers of 8 KB | 2.9; 4,650 | 4.0; 8,034 | 4.5; 6,886 |
| 32 calls of 500 µs | 5.9; 2,008 | 6.3; 4,115 | 5.6; 2,338 |

An attached service gains little. With four pages open it served 373 a second, at 1,313 + 4,264 µs, since it is lent a core for each turn, and has one core for each batch.

Turns now take 250 µs. With a slice of 200 that is still under the half millisecond from which a method counts as long.

## Two mistakes

**A batch counted as one call of load.** A host wakes its floating threads on different CPUs, and lets pinned ones poll, only above 5,000 calls a second. At 110 pages a leaf had 8,250 single calls, but 110 batches. Its median page then took as long as one core needs, which is the 5.1 ms above. A batch now counts for all its calls.

**A waiting batch was claimed for one turn.** So a queue of 45 ms looked like 2, and the control of overload held the rate at the capacity without ever working that queue off. At about three times the capacity, on a crowded machine, the median page took 45 ms of its 50, and 7 and 11 a second were whole.
The scheduler now learns how many turns a method's batches take, and claims them all. In turn with those runs, the median was 3 ms, which is a refusal, and 15 and 19 pages were whole. Single calls had 1 and 16.

**The two mends have not been timed on a quiet machine,** and the first may cost CPU, since waking a thread apart takes system calls. At a load of 150, in two pairs of runs with four pages open, batches served 236 and 174 pages a second against hand-batched tonic's 172 and 130.
Their p99 was 32 and 42 ms against 38 and 51. But a page took 4.0 and 4.8 ms of CPU against 2.6 and 3.3, and all of that excess was at the leaves.

## Not built

tonic's handlers are futures, which may wait. A batch of those would have to poll each apart, and count each against the service's slots. So tonic's servers, and `examples/lanternway`, take single calls.
