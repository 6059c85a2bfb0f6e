# A failure at the peak, with read copies

The aim: when a server or a rack dies, stalls or returns at the target's rate, 99% of pages are whole again within 100 ms, and writes stop for under 30 ms. [The last measurement](racks.md) had three copies, no return, and steps of 100 ms.

## The simulator overstated the gap, and understated the return

It showed gaps of 33 to 37 ms. Its client waited an attempt out at a dead leader, where the real one [asks a follower](failover.md#the-caller), so it now does that too. Its shards were nearly empty and its copies were filled at 1 GiB/s with the top priority, so a return cost nothing. They now have the real pace and rank, and can be given ballast.

## A watch that was wary for too long

A follower began with an invented lateness of 30 ms, which halved each second and counts three times. Any restart, or 16 refusals, began that again, so a death two seconds later was found after 30 ms in place of 8. The wariness now ends after half a second, and only measured delays remain.

On `faults`, with eight real servers, the gaps at the failures themselves were 39 to 42 ms in one run before. In two runs after they were 29 to 39, and once 62, when flushes took 5 ms. The probe's own 10 ms are part of each. The cost is that a machine which stalls rarely draws its first wrong report sooner. That was not measured.

## Callers in a cell do not know of a dead leader

We expected trouble from reads, since a dead server takes a cell's only copy of its shards. There was none: no service fell under 99.97%. But in cells of 32 servers, 0.4 to 0.9% of pages stayed late for as long as the run lasted.

Those were writes. With three copies a builder reads from every server, so it soon finds a dead one away and writes elsewhere. In a cell it never calls most servers but to write. Its first write to each dead leader waited as long as a slow write may, before the transport called the server silent. A builder of the full fleet has 40 dead servers to find, at 29 writes a second, so by calculation that would go on for seconds.

| option | verdict |
|---|---|
| Ask a follower beside each first write. | No. It adds a send to most writes of a large fleet. |
| A shorter timeout for the first attempt. | No. A timeout counts against a healthy server's gate. |
| **Ask after 1 ms if the request is empty, and so needs no flush.** | Chosen. A writer that has been idle begins with such a request. It costs a timer. |

## Results

Each row is one run of the `recovery` example, with seed 1, at 2,000 pages a second. All are simulated. No answer was wrong. Only the rows that say so have the prompt question.

| servers, copies | fault | 99% whole from, ms | least whole after the first 20 ms, % | after the return: 99% from, ms | its worst 10 ms, % | writes stopped, ms |
|---|---|---|---|---|---|---|
| 128, 3 | a rack is killed | 10 | 99.4 | 50 | 97.7 | 24 |
| 128, 8 | the same | 10 | 99.5 | 0 | 99.5 | 24 |
| 128, 16 | the same | 10 | 99.0 | 50 | 98.3 | 24 |
| 128, 4 | the same | 20 | 99.1 | 0 | 99.8 | 23 |
| 128, 4, with the question | the same | 10 | 99.9 | | | 23 |
| 256, 8, at 800 pages a second | the same | 10 | 99.2 | | | 24 |
| the same, with the question | the same | 10 | 100 | | | 22 |
| 50, 16 | a rack is paused | 10 | 99.7 | 0 | 99.8 | 24 |
| 50, 8, with 3 MiB a shard | a rack is killed | 10 | 99.8 | 0 | 99.1 | 23 |

A caller reads small cells four at a time, so only the rows of 4 copies and of 256 servers have one first choice, as 16 copies have among 1,000 servers. The dip 40 ms after a return comes when the lead is due to go back. We did not trace it.

## What is left: a refill on a shared disk

The longest real gaps were not at the failures. They were 82, 155 and 246 ms, each while a server with an empty disk was being filled. A trace showed no election. Every server's flushes took 5 to 10 ms, so saves took 10 to 19 of their 22, and leaders refused writes as late. A replica that is catching up saves its snapshot in flushes of 2 MiB with no rest, and the rig's eight servers share one disk.
