# When a stall makes a method look slow

## The problem

A host learns what each method costs from its turns, and a stall in a turn looks like a slow handler. That showed in two ways.

- Simulated `herd` missed point 5 of the SLO. It admitted and then sent back three times as many calls as are allowed.
- A real slice with 16 copies still had [spells](spells.md). One unprovoked run with 0.2% of steal had 25,000 late calls, and sent back 9,880 that it had admitted. The simulator sends back about 40 after a stop of 5 ms, and a real slice 170 to 6,000.

The commits whose subjects begin with "Trial:", from "Trial: trace a server, with switches for a write's prefix and for stops" on, have the traces and the switches.

## Sent back with time to spare

We printed each call that `herd` sent back. **Four in five had waited for well under the limit**, some for only 30 µs.

One run of over 500 µs makes its method *long* until the next short one has ended, and one in a hundred of `herd`'s ranking calls takes that long. A long turn must be counted among the host's, so that it takes no neighbour's cores. A core asked twice whether its work was long: as it picked it, and again as it began, after sending any answers that it held. If another core's slow run ended in between, the work was long and uncounted, and so was sent back.

The question is now asked once. And queued work that has turned long and finds no room now waits in its service's long queue, where it used to be sent back too.

| 64 servers with 16 copies: sent back in a run, where 36 are allowed | |
|---|---|
| before | 150 to 180 |
| only the wait in the long queue | 182 |
| only the one question | 47 |
| **both** | 42 |

| 128 servers, means of two seeds, where 76 are allowed | before | after |
|---|---|---|
| 16 copies | 228 | 48 |
| three copies | 80 | 15 |
| three copies, and any server for ranking | 72 | 12 |

So point 5 holds on 128 servers, and **is still just missed on 64 with 16 copies**, on other seeds. Seven in ten of what is left are brief reads in the hands of a core that was taken away. A core that took one read at a time would hold fewer, but would take the lane's lock for each, and that was not built.

## A brief method that is no longer brief

A cache's read costs 10 µs with its share of a send, and runs at once while its mean is under 30. A stalled run counted for 500 µs in a mean of 32, which adds 15. And a stall in a send was shared among all the reads that it answered, so it made each of their methods slow.

In a traced simulation, a stop of 5 ms took two caches' means to 43 µs, and they were not brief again for 5 ms. Meanwhile their reads were queued apart by service, and each deferred one drew a notice. The server made 231 such sends in one millisecond, where it makes 23 without the fault.

Two rules mend that.

- A turn's sends add at most 200 µs to its handlers' costs.
- Once a mean has settled, a run counts for at most eight times that, unless the run before it was long too.

These are the late reads and ranking calls, in thousands, of real slices with a tenth of the keys and a stop every 400 ms. The variants ran in turn. The trial cut every run of a settled mean, with no exception for a second long one.

| | all processes stop for 2.5 ms; steal up to 0.12% | the server's cores stop for 5 ms; steal 0.6 to 2% |
|---|---|---|
| before | 47, 43, 42 | |
| a long turn's room is settled once | 50, 54 | 188, 334 |
| that, and the cut to eight times the mean | | 128, 114 |
| **that, and the bound on sends** | 28, 49, 31 | |

So the two rules seem to save a fifth of the late calls after a short stop, and more after a long one. But runs differ by as much, and the bound on sends was not timed alone. Settling the room once gains nothing on `peak`, whose trace has no call that was sent back with time to spare.

The price is that a rare long run of a cheap method adds less to its mean than it did, and it was already cut to 500 µs.

## What did not help

These are the late reads and ranking calls of a simulated slice at 74%, in four stops of all cores. Each is the mean of three seeds.

| | stops of 2.5 ms | stops of 5 ms |
|---|---|---|
| before | 5,448 | 21,610 |
| a lease is longer by the wait in the socket | 5,619 | 20,535 |
| a read runs at once after 900 µs in the socket, and not only 750 | 5,654 | 21,826 |
| nothing but answers and grants is sent while the cores are full | 5,308 | 20,646 |
| **the cut to eight times the mean** | 5,580 | 21,341 |
| that, and no notice has a send of its own | 5,285 | 21,105 |

So the simulator shows no gain from the cut, in the mean. It recovers from a stop of 2.5 ms within 4 ms, and nearly all of its late calls were made during the stop. After one of 5 ms its outgoing link is full.

The longer lease was timed at last, in four pairs of real runs with stops of 5 ms. It had 41,000 late calls against 125,000, 76,000 against 42,000, 151,000 against 128,000 and 103,000 against 114,000. It is not shipped.
Holding notices back was better in both of its real pairs, by a tenth and a third. It is not shipped, because it holds back an overload's refusals too.

When the builders stop too, as they do when the guest does, they start their calls 1.2 ms late for the next 3 ms, and are then 90% busy. No server can mend that part.

## The server's CPU

We looked for five points of the transport, and **did not find them**. This is a profile of a slice with all its keys, on an AMD guest whose cores were 74% busy.

| | points |
|---|---|
| the kernel's sends, of which waiting for a spin lock is 3.4 | 22.7 |
| the kernel's receives, with the empty polls | 10.0 |
| copying, in handlers too | 2.8 |
| the cipher | 2.0 |
| the largest other function of the transport | 0.75 |

A ranking call's grant cannot ride with its page's reads, since those come in a later round.

We guessed that a polling core slows the one that shares its physical core, and let it pause between polls. The transport took 41.5 points without that, and 42.3 and 40.4 with 64 pauses. With 200, and idle scans every 50 µs, it took 41.3 and 40.3. Runs differ by more than that, so it is not shipped.

## What is left

**Spells are not gone.** One unprovoked run, without the two rules and at 0.7% of steal, never recovered: 79% of its calls were in time, and it sent back 99,000. We have no trace of it, and no unprovoked run with the rules.

In the traced stops, two thirds of the calls that were sent back were **cache reads that had been queued**, 11 to 20 in each bad millisecond. About as many had been turned from running at once, since their service was over its share. We think that those are the same reads, and that they wait behind the reads which their core goes on running at once. We would look there next.
