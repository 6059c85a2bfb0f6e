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
| The server, which queues a task for each 150 µs. | A queue's entry goes before every neighbour's once it is 0.7 ms old, so the rest of a batch would starve them. Not built. |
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

## Not built

tonic's handlers are futures, which may wait. A batch of those would have to poll each apart, and count each against the service's slots. So tonic's servers, and `examples/lanternway`, take single calls.
