# Three rules that made a slow write slower

**The problem.** After [the first trace of a write](write-stages.md), the slice with 16 copies still ended only 40 to 68% of its writes within 2 ms. Its server flushed 1,050 stamps a second, and we did not know why. In 5 runs of 13 too many writes took over 10 ms.

## The method

Guests differ by more than these changes gain, and their steal moves from minute to minute. So the trial switches its variants every 250 ms *inside one run*, by the clock that all its processes share, and drops the first 40 ms of each turn. `trial/tr.py` in "Time the three changes to writes apart, within one run" does that.
Runs last 20 s with a tenth of the keys, which gives each variant about 4,000 writes. A variant's slow spell can still spill into the next one's turn.

## Why stamps were asked for

These are counts a second on the server, from one run with 0.7% stolen.

| | |
|---|---|
| saves whose stamp could wait | 1,547 |
| saves stamped at once, as follower; as leader | 1,651; 268 |
| stamps asked for afterwards, as follower; as leader | 155; 291 |
| stamps for the timer of 80 ms | 35 |
| stamps for a promise, or for want of filler | next to none |
| flushes of the log; of the stamp | 1,278; 1,013 |

So it was the leaders' rule on the mean lag, and mostly that of the far servers. It took a stamp to cost one flush. But this log was busy 70% of the time, and each stamp also held up the next batches.

## What was tried

Each block is one run, with the median and 90th percentile of a write in µs. The host was busy, so only the differences within a block mean anything.

| 2.0% stolen | a write | stamps a second |
|---|---|---|
| before | 4,402 / 7,604 | 741 |
| the rule on the mean lag no longer flips at each look | 4,423 / 7,733 | 663 |
| **a mean lag of three flushes is allowed, and a grace of four** | 3,958 / 6,872 | 445 |
| no stamp is asked for within 20 ms, as a bound | 4,082 / 7,126 | 35 |
| stamps are flushed beside the log, by a second thread | 4,598 / 8,493 | 883 |
| that, with the longer lag and grace | 4,373 / 7,567 | 417 |

The next two blocks are on top of the longer lag and grace.

| 0.9% stolen | a write |
|---|---|
| before | 2,898 / 5,420 |
| **the gate never gathers** | 2,475 / 4,685 |
| **a turn counts as long from 3 ms** | 2,452 / 4,772 |
| a follower hears of a commit with the next append, or after 1 to 3 ms | 2,846 / 5,117 |
| a link does not space its small frames | 2,938 / 5,339 |
| filler is written 32 KiB at a time, and not 256 | 2,830 / 5,529 |
| the log's thread does not linger | 2,807 / 5,064 |

| 1.6% stolen | a write |
|---|---|
| before | 4,999 / 9,419 |
| time slices of 100 µs for the threads that wake | 5,366 / 9,430 |
| the copies' thread at a niceness of 10 | 4,935 / 8,978 |
| the copies' thread under `SCHED_IDLE` | 4,362 / 7,456 |
| real-time threads, as a bound | 4,358 / 7,413 |

That last run had a long spell of overload, and kept 79% of its calls in time. A starved copy passes its reads on, so `SCHED_IDLE` may have caused it, and was not kept.

## What was built

The three switches that won were each too blunt to ship.

| the rule | what was wrong | the switch would have | now |
|---|---|---|---|
| After a turn of over 300 µs, the cores leave an engine to its own thread for ten times as long. | Most such turns had only been preempted. The own thread shares a spare CPU, so it is preempted more, and it holds the lock meanwhile. A tenth of the writes went that way. | let costly appends of 1 ms fill the polling cores | The rest is owed, and the cores stay away only once over 50 ms is. They still spend at most a tenth of their time in an engine's long turns. |
| A gate gathers writes for up to 1 ms when saves take an eighth of their timeout. | One or two slow saves were enough, and one stall brings several. Over a tenth of the writes paid. | made pipelines miss their timeouts on slow disks | It takes three slow *waves* in a row. Attempts that were open together are one wave. |
| Stamps stop waiting while the third log lags by a flush. | See above. | made writes on idle disks wait for a replica that is up to three flushes away | A host reports what a stamp costs: one flush on an idle disk, and up to three on one that is never idle. |

These are two runs of the final forms, with 0.5 and 0.4% stolen. Each cell has the median and 90th percentile in µs.

| | first run | second run | stamps a second |
|---|---|---|---|
| before | 2,157 / 3,947 | 2,184 / 3,819 | 948; 1,025 |
| the owed rest alone | 2,049 / 3,579 | 1,971 / 3,594 | |
| the waves alone | 2,081 / 3,645 | 2,238 / 4,041 | |
| the stamp's cost alone | 2,030 / 3,632 | 2,133 / 4,163 | |
| the first two | 1,976 / 3,352 | 2,066 / 4,066 | |
| **all three** | 1,851 / 2,947 | 1,995 / 3,513 | 749; 802 |
| those, and turns count as long from 3 ms | 1,861 / 4,612 | 1,877 / 3,102 | 475; 633 |
| the first two, with a fixed lag of three flushes and a grace of four | 1,926 / 3,733 | 1,863 / 3,297 | 303; 350 |

The waves alone gain nothing that two runs can show. And these ran in turn, as plain builds.

| | before | now |
|---|---|---|
| the slice with a tenth of the keys, and at most 0.1% stolen: median write, µs | 1,807 | 1,615; 1,623 |
| its writes within 2 ms, % | 62 | 79; 78 |
| a cluster of 8 at 800 in which one dies: median write | 2,319; 1,967 | 1,879; 1,935 |
| its longest gap in writes, ms | 21; 22 | 20; 22 |
| the overloaded `writes` slice: writes within 10 ms, % | 62; 67, with 0.2 and 0.7% stolen | 80; 80, with about 0.1% |

We had aimed at a median of 1.2 ms and 85%, and missed both. Nothing was timed with all the keys.

The prices:

- A burst of costly turns can take 5 ms of the polling cores before they stay away.
- A pipeline at a server that has just turned slow gathers from its third attempt or so.
- On a busy disk the grace grows too, up to its limit of 4 ms. The first write after a follower stalls or dies waits that long.

`lab/sim` still reports one flush. There 3% of saves have a stamp, and the longer lag and grace changed nothing: 95.0 and 94.5% of writes were in time, on 64 servers.

## The writes over 10 ms

The trace lists each write over 8 ms with its slow stages, and the flushes and turns that were long at the time. We read about 20 such clumps, in runs with 0.5 to 1.1% stolen.

- Most had flushes of 3 to 8 ms, often on two or three servers at once, or a hop of that length. We take those for a stolen spare CPU, since the device's interrupts go to one.
- Some had an engine's turn of 4 to 9 ms, and one had no slow stage but the commit. That fits an engine whose own thread has lost its CPU.
- In some, two logs had the write long before it was committed. The way to two stamps needs the timers' thread and both logs' threads, which share three CPUs with the stalled one.
- We saw none that was put down to a new log file or to filler. Filler takes 300 µs, 18 times a second.

No quiet run was traced, so **the cause on a quiet guest is still not shown.**

## Not built

**Two flushes in flight.** In the simulator a save waits 240 µs for the flush before it, and three writers flush as fast as one. But a start tells damage from a tear by the rule that each batch is flushed before the next is written.
A power cut could then leave a whole batch after a torn one, which reads as damage, on all three replicas at once. It needs a new disk format, or two logs on each server.

## Wrong guesses

- **That stamps must only be moved out of a batch's way.** The second thread cut the wait for the log's thread by a third. But it flushed still more stamps, on CPUs that were the real limit.
- **That the rule's flipping mattered.** While the mean lag is between 1 and 1.4 flushes it changes its mind at each look, 3,000 times a second here. Mending that gained nothing.
- **That a follower's wake-up for each commit was worth saving.** It gained 50 µs, and would make followers staler.
