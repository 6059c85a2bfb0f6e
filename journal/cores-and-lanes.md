# Cores, lanes and queues

## The problem

Virtual cores stop for milliseconds, up to 27. A bare UDP server with one socket for each core has a
p99.9 of 11 to 14 ms at peak, and about 1 ms once cores take over each other's sockets. We need that for
everything: sockets, protocol state, timers and queues. And a call has only 26.7 µs of CPU in all at peak,
of which one send takes 10.

## Who owns protocol state

- *A dispatcher thread.* Not built. Its stall is the host's.
- *A lock for each peer.* Not built. The smallest blast radius, but each peer would need its own tables,
  and timers would have to be found across thousands of them.
- *Lanes.* Chosen. A lane is a socket and two single-threaded machines behind a try-lock. A byte in the
  header names the lane, and three instructions of classic BPF steer by it, with no privilege. The
  machines stay plain code that a simulator can run.

A lock is held only while a machine steps, never across a send or a handler. A core that finds it taken
leaves a message. We did not use an array queue for those messages: when its producer stalls between
claiming a slot and filling it, every consumer spins. Several small try-locked queues have no such state.

**What is left.** A core that stops *inside* a step holds that lane until it runs again. Reads get round
it, because a hedge to the same server uses another lane. The lane's writes wait, and so do the deadlines
of the calls that it is making. That is why the default deadline is 20 ms, not 50. The deadlines have since been [taken out from under the lock](bugs/stalled-lane-holds-up-deadlines.md).

## One queue for each service, or one for each core

We began with a shared queue for each service, which gives the best order (commit `30eb236`). At 60% of
`peak` it used 18.7 µs of transport a call, and about 7 of them were in our code, spread thinly over every
function that touched shared memory. A miss between cores is slow on this machine.

So each core now queues what it takes in, and idle cores help once a queue has been waiting. The work
ledger keeps changes under 30 µs on the lane that made them, and a cheap method's cost is sampled.

We guessed that this would save 2.5 µs a call. It saved 0.9 (18.7 to 17.8). The rest was **takeover**:
with an idle core stepping in after 30 µs, every ranking handler moved its lane's locks, timers and socket
to another core and back. Stepping in after 100 µs costs the tail nothing that the SLO can see.

Three runs of 3 s each, in turn, on 32 vCPUs. "Eager" takes over after 30 µs and shares a queue after 15;
"lazy", which we kept, after 100 and 50.

| | shared queues | own queues, eager | own queues, lazy |
|---|---|---|---|
| `peak` × 0.8: transport's share of the cores | collapsed | –, 0.64, 0.64 | –, 0.58, 0.58 |
| takeovers a second | | –, 71,000, 72,000 | –, 11,000, 11,000 |
| `hot-cpu` × 0.85: calls within 2 ms | 59, 71, 71% | 98.1, 98.4, 98.4% | 99.6, 97.7, 99.7% |
| cluster of 8 × 0.25: calls within 2 ms | 99.81, 99.97, 99.87% | 99.78, 99.88, 99.95% | 99.88, 99.83, 99.92% |

A dash is a run in which the machine was contended and every variant collapsed. The first column is not
the queues alone: that commit also lacks the fixes in [overload](overload.md). No variant held the SLO at
`peak` × 0.8; the builders' cores were the limit there.

## Lending cores

No core is ever assigned. Each runs weighted fair queueing over the services by itself, so the host's time
is divided by the shares with nothing shared, and it works the same with six services on one core.

The first prediction divided a service's backlog by the cores that the last review had found free. But a
page brings work for every service within microseconds, and each then counted on all the cores. The
prediction now also adds the neighbours' work that fair sharing will run in between.

## Long handlers

Fair queueing on each core divides time, and says nothing of *when*. On `slow.toml`, handlers of 1 to 5 ms now and then held all 16 cores
at once, and the cache beside them had no core for longer than its requests may wait.

- *Cores set aside for the neighbour.* Not built. One of them can stall, and they would need assigning again whenever costs change.
- *Refusing a long request at once when there is no room.* Not built. A place comes free about every 230 µs, so most would have started in time.
- *A count of long turns.* Chosen. One may begin while the sum, over the services, of the greater of long turns and guarantee fits in the cores.
  A limit for each service alone is not enough: two long services would each take the spare cores. Long work waits in one queue for its service, since
  a request that cannot run at the head of a lane's queue would draw every helper to that lane.

Simulated, one server, 3 s, a limit of 20 ms, with the protocol of that day, which refused what could not start within 1 ms:

| | the cache: answered | its p99.9 | the model: answered |
|---|---|---|---|
| before | 99.81% | none, since over 0.1% were refused | 96.2% |
| after | 100% | 265 µs | 90.4% |

The model pays, since it has 12 cores and no longer 16, and hedges were then adding half as much again to its work.
We expected to need a faster hand-over of a lane whose core starts a long turn. Takeover after 100 µs was enough.

A method's cost used to start at 10 µs and move by a 32nd of each run, which was cut to 400 µs. The first runs now make a plain average,
in which a run that was cut has no weight, so 5 ms is learned in three runs.

## Fewer constants

The scheduler had about 30 numbers. We took each away, or moved it onto another, in the simulator. These are the calls within 2 ms, in
percent, for two seeds: `hot-cpu` on one server at 1.1 and 1.6 times its rate, and on 32 servers.

| change | × 1.1 | × 1.6 | 32 servers | |
|---|---|---|---|---|
| none | 99.23, 99.45 | 80.9, 80.8 | 99.56, 98.78 | |
| no look at every queue after a handler | 93.37, 93.60 | 77.4, 77.1 | 98.94, 97.85 | the look stays |
| always by share, never oldest first | 98.85, 99.10 | 80.2, 80.3 | 99.59, 98.68 | both stay |
| oldest first for 500 µs, not 300 | 99.34, 99.41 | 81.0, 81.0 | 99.64, 98.78 | now half of the wait |
| nothing is urgent | 99.32, 99.38 | 80.8, 80.6 | 99.62, 98.77 | stays, for what [real bursts](page-latency.md) showed |
| savings of 2 ms, not 3 | 99.26, 99.41 | 80.9, 80.8 | 99.62, 98.77 | now the memory of usage |
| visits of 50 µs, not 40 | 99.36, 99.45 | 80.9, 80.8 | 99.64, 98.78 | now half of a takeover |
| all that we kept, with no floor under a cost, and a cost's limit and sampling derived | 99.45, 99.47 | 80.8, 81.2 | 99.64, 98.78 | |

`peak` on 1 and 32 servers, `colocated` and `herd` on 100 stayed within the spread between seeds. On `contended` the worst neighbour's p99.9 rose
from about 1,360 µs to 1,400. Twelve numbers are left, in `crates/sched/src/tuning.rs`, and the others follow from them.

The simulator has no caches and no kernel scheduler, so it cannot judge the times for scanning and takeover, or the memory of availability.
Those keep their values. Standing in sooner on a host that is short of cores made no difference on 100 servers, but was found on 1,000, and stays.

## Sleeping

Waking costs up to 1 ms, so pinned cores poll above 5,000 calls a second and for 200 ms after. Below that
they sleep on one edge-triggered epoll of all sockets, and take turns to look round every 5 ms. 32 idle
cores use 3.0% of one. A polling host takes its sockets out of the epoll, whose lock every datagram would
otherwise take.

## Falling behind

Under steal, a slice near capacity used to spend up to 99% of its time in pauses of over 1 ms, and answer nothing. We suspected a convoy on the
shaper's lock. Stopping the server for some milliseconds showed that it was our own loop, in three ways.

- **A core kept every lane that it found behind**, and read them all before it ran a handler. By then everything was too old, and was refused. Now a visit
  is at most 40 µs, handlers get as long as the network has had, and an unfinished lane goes to whichever core looks next.
- **Busy cores were taken for stalled ones.** Lanes changed hands 32,000 times a second, and a call costs twice as much away from its lane's cache. Now
  a core that is working says so.
- **Callers probed for answers that lay unread in their own rings.** The server's link carried 77% out for 29% in. Now a caller adds its own lag to its
  patience, and a server ignores a probe that crossed with its answer.

The shaper's lock does matter, at higher rates: see [the outgoing link](outgoing-link.md).
