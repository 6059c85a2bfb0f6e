# The load generator

## The problem

The generator must offer over 600,000 calls a second, on time, from about 13 virtual cores, and check every answer.
Such cores stall for milliseconds. Calls are timed from their intended start, so a stalled generator looks like a slow server.
One stream that stops for 10 ms makes 460 calls late. The SLO allows 600 a second.

## Keeping time through a stall

- *A thread for each stream.* Not built: it is the failure above.
- *A try-lock for each stream, and any core takes over one that is overdue.* This was the plan. But a core can stall while it holds the lock.
- *No state at all.* Chosen. An arrival's draws are a hash of the seed, the stream and the arrival's own time, and the first draw is the gap to the next.
  So a stream is one atomic word, and a core claims an arrival with one compare-and-swap. A stall delays only the call or page that was already claimed.
  Any core takes over a stream that is 100 µs overdue. The load is the same whichever core makes it.

Surges would need state too, to integrate a changing rate. Instead candidates come at the highest rate, and each is kept with a chance in proportion to the rate at its time.

## Past capacity

In a surge some outcomes came after 80 ms, and some calls were never sent. There were two causes, and neither was a lane's timers.

**The generator waited for its host.** It started 4 calls in each turn of a core, and a busy core's turns are long. So it fell behind until calls were 50 ms late,
dropped those as `unresolved`, and gave the others 20 ms more. Now a core starts all that is due on its own stream, up to 256 calls a turn, and a call's deadline
counts from its intended start. The client library ends a call that is already past its deadline without queueing it. Peers kept the old rule at first.
Now the generator itself ends such a call and counts it in `never_sent`, for every system, and a peer's client has the same deadline and only queues a call, as ours does.

**The cache's client paused on one thread.** An overloaded shard refuses writes, and each is tried again after 1 ms. That thread shared a CPU with a polling core,
and ended its pauses a median of 6 and 12 ms late in two runs, and up to 34 ms. A paused write cannot end. The host's cores now keep these timers.

On a slice, in runs of 1 or 2 s while the machine was otherwise idle:

| | slowest outcome, ms | never sent | responses |
|---|---|---|---|
| `peak --scale 2.5`, before | 70 | 4,917 | 43% |
| after | 22, 22, 22 | 0 | 10, 8, 12% |
| `writes --scale 2`, with only the generator changed | 43, 50, 39, 58, 51 | 0 | 80% |
| with the timers too | 32, 27, 25 | 0 | 80% |

Our wrong guess was the allocator: polling cores do sleep on its locks, but a trace of the kernel's scheduler showed no long sleep at the builder.

Two limits remain. With other work on the builders' cores, outcomes still took up to 146 ms, most of which passed before the generator ran.
And the first change uncovered a collapse. At 1.5 million calls a second the builders' cores cannot send everything. The generator used to hold the excess back.
Now the caller takes it all in, and most calls time out: in one such run the server answered 702,000 calls, and 218,000 responses were in time.
A caller that is short of CPU should refuse the excess at once.

## Checking every byte cheaply

Keeping a copy of a million values in each builder would cost a gigabyte and a cache miss for each line.
So a payload is a run of words with a fixed odd step, from a seed. The seed of a value is a hash of its key and its write's ID.
The seed of a compute answer is a hash of the whole request.

The ID cannot be inside the value: `peak` has values of 2 bytes. It is stored beside it.

`cargo run --release -p oncue-bench --example generator_cost`, on `peak`, three runs on an AMD EPYC guest:

| | ns a call |
|---|---|
| drawing the time, service, key, sizes and work | 170, 178, 183 |
| that, with writing requests and checking answers | 374, 387, 392 |

That is a quarter of one core at 600,000 calls a second, and about 0.1 ms for a page. We had meant to prepare pages ahead of their start. At that cost we did not at first.
Now the draws, and nothing else, [are made ahead](page-latency.md#it-is-not-only-the-builder), and since [on a spare core](pages.md#a-pages-time-in-its-task).

## Work that is really work

A handler that spins until a time on the clock does less work when another process takes its core, which would flatter `busy_cores`.
So it adds up the steps between clock readings, and counts no step as more than 1 µs.

## A mistake: taking over every stream

At first a core carried on all overdue streams in one turn, 8 calls from each. At full `peak` all 13 were overdue, so a turn made about 100 sends
before it read a socket, and the builders counted 70% of their time as stalled. Now, besides its own, a turn carries on only the stream that is furthest behind, and 4 calls of it.

## The demo on two cores

With four processes on two cores and the shipped limit of 1 ms on waiting for a core, 21% of calls were refused and 13% of pages were whole in time.
The wait was the kernel's, and no other replica was better off. So nodes on shared cores wait up to 10 ms, the screen says so, and the report still holds them to 1 ms.
In the same 4 s run no call was then refused, 96% of pages were whole in time, and 65% of calls took under 2 ms. The demo calls that a miss.

A first result that always misses tells a newcomer little, so we tried a smaller demo on the same two cores, without root. Each row is one run:

| calls a page | page rate | seconds | calls within 2 ms | longest wait for a core | SLO |
|---|---|---|---|---|---|
| 300 | full | 2 | 97.97% | 2,173 µs | missed |
| 300 | a fifth | 2 | 99.67% | 4,053 µs | missed |
| 300 | 8% | 2 | 99.92% | 1,273 µs | missed |
| 90 | 30% | 2 | 98.78% | 559 µs | missed |
| 30 | 40% | 2 | 100% | 299 µs | held |
| 30 | full | 2 | 100% | 1,448 µs | missed |
| 30 | full | 10 | 99.97% | 817 µs | held |
| 30, again, on a later commit | full | 10 | 99.93% | 3,041 µs | missed |

Fewer pages were not enough, since one whole page takes about 2 ms when its calls run one after another. So under 9 cores the demo's
pages have 30 calls, at the full rate, and it says so. The limits are unchanged, and the kernel can still make a run miss one.
