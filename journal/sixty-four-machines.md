# Why 64 machines did worse than 4

## The question

[An earlier run](separate-machines.md) had the same 64 machines as sixteen clusters of 4 and as one of 64, at 7,500 calls a second each. Goodput at 64 was 89.6% of that at 4, and 42% of pages were whole.
We guessed at the builders' tunnels. One machine cannot say, since it has no tunnel, and its round trip is a hundredth as long. So:

1. Where do the late calls wait: in a builder's tunnel, in a server's, or in oncue?
2. Does bare UDP, with the same pages and no protocol, lose as much from 4 to 64?
3. Does today's code keep 95%, with the defaults but for the deadline?
4. When a quarter of the machines lose power under that load, is every answer right, and every saved write still there?

## The plan

`lab/fleet/machines.py` runs oncue and bare UDP in turn. Meanwhile every machine pings the servers, so a queue in a builder's tunnel shows in that builder's pings and not in the servers'.
Four servers and one builder come first, to find what one tunnel carries. Only the comparison itself needs all 64 servers and their 16 builders.

Servers have 2 cores and builders 4, at MTU 1500. A round trip takes about 2 ms. A call is in time within 25 ms and a page within 28, and the deadline is 45.
The machines are virtual and share their hosts with others, so no two clusters were alike.

## Four servers had got worse

Before any comparison, `f289b03e` kept only 27 to 59% of pages whole on four servers, where the earlier commit had kept 98.8%. Bare UDP kept 98 to 99.7%, and lost nothing below 800 Mbit a second. So this one was ours.

The simulator did not show it at a round trip of 2 ms, and nor did loopback. A delay line between two TUN devices did. We first suspected the batches' first grants, and read their encoding in vain. A trace of each slow call then showed two faults:

- **Pieces that overtake their head** [were dropped](bugs/a-response-lost-the-pieces-that-overtook-its-head.md). They are now kept.
- **`Stalled` hedged every open read of its session**, a millisecond after a stall that had mostly lasted microseconds. It is now ignored on a round trip of over 700 µs.

We also built the other cure for the first, in `f1c28616`: only one core reads a socket at a time, unless it takes 100 µs. Three runs of each, in turn:

| | pages whole, % | calls hedged, % |
|---|---|---|
| before | 54, 44, 8 | 17 |
| early pieces are kept | 99.0, 96.9, 93.5 | 14 |
| old word of a stall is ignored | 54, 34, 27 | 0.4 |
| one reader | 93.9, 92.5, 93.0 | 7 |
| **the first two** | 98.4, 98.5, 97.8 | 0.2 |
| all three | 93.1, 93.5, 97.1 | 0.2 |

The hypervisor took 1.35 of the builder's cores in the run that kept 8%. One reader tripled the time spent spinning, and cannot help when two cores *send* out of order, so it was removed.

A third change lets a long path hold responses that come unasked, where only 256 KiB could be on their way. Responses that needed a grant fell from 4% to under 0.1%. Its gain in time was not measured by itself.

## From 4 to 64

Each cell has a figure for each seed. `split` is bare UDP with at most three calls in a send, so it has the bytes of `bare` in about as many sends as oncue makes.

| cluster | | in time at 4, % | at 64, % | goodput at 64 against 4, % | pages whole at 64, % |
|---|---|---|---|---|---|
| first | builders without the mends | 95.9 | 89.7 | 93.6 | 4 |
| | with the first two | 95.2, 94.9 | 87.7, 86.9 | 92.2, 91.6 | 30, 29 |
| | `bare` | 96.1, 96.4 | 96.0, 96.9 | 99.9, 100.6 | 92, 89 |
| second | `14bfa395` | 90.3, 83.1, 88.9 | 76.3, 75.4, 73.3 | 84.6, 90.7, 82.5 | 14, 11, 7 |
| | `bare` | 93.2, 89.0, 93.6 | 87.8, 91.7, 89.7 | 94.3, 103.1, 95.7 | 73, 73, 84 |
| | `split` | 92.5, 84.8, 92.0 | 84.4, 88.3, 86.3 | 91.2, 104.2, 93.8 | 58, 69, 37 |

So the mends bring back pages, and not goodput. These are the reasons, by the second cluster:

1. **The queue is at the builder.** From 4 to 64, a builder's median ping rose from 3.0–3.9 ms to 6.6–8.5, and a server's only from 1.8–2.3 to 2.2–2.7. Under oncue's load fewer than 1 ping in 20,000 was lost.
2. **The tunnel charges for each send.** A page takes 26 sends at 4 servers and 109 at 64, and its answers 61 and 149. The builder's CPU outside oncue rose from 0.6 cores to 0.9.
   Bare UDP shows the same with no protocol: its median call at 64 takes 5.4–5.7 ms, and 8.1–9.3 when split. At 4, splitting costs nothing.
3. **The hypervisor takes the cores that the tunnel needs**, up to 2.2 of a builder's 4. The table is of single builders' runs in the first cluster.
4. **oncue meets that queue more often.** A large request makes two round trips and a write up to four, where bare UDP makes one. And at 64 every page calls the slowest machine.

| share of the builder's time that was stolen | under 2% | 2 to 15% | 15 to 30% | more |
|---|---|---|---|---|
| calls in time at 4, % | 99.1 | 98.0 | 91.3 | 79.7 |
| at 64, % | 99.1 | 94.2 | 81.9 | 59.6 |

## The next question

If the builders are the limit, then twice as many, each with half of the pages, should keep 95% at the same load on each server. If they do not, something else grows with the cluster.

**That is still open.** The third cluster had 32 builders, and its *servers* were starved: four had over half of their cores stolen, and median pings of 14 to 49 ms. One pair of runs of `b58ed6e8` ended, with 91.0% in time at 4 and 82.9% at 64, which is 91.1%.
Under 1% of pages were whole at 64. In the next run one of those four left the rig's own call unanswered for 2 s, three builders gave up, and the others waited for them until our time ran out. So that cluster has no bare control.

The second and third clusters ran later code than the first, and were noisier too. We cannot say how much of their lower figures is the code's. Builders that lost under 15% of their time shed no call in the first, and up to 2.6% in the second.

## The power of a rack

A rack is 16 of the 64 servers. It lost its power, and what it had not flushed, for 9 to 12 s under the same load. `oncue bench` checks every answer, and now reads back each key that it has written.
To see that the reading can fail, we flushed a cache during a run that only wrote: it found 1,005 wrong keys.

| | calls | wrong, or lost writes | in time, by the second | ready again after |
|---|---|---|---|---|
| first cluster, one rack | 16.9 million | 0 | 91 to 97%, with no dip | 0.5 to 0.7 s |
| second, two racks in turn; the first was also cut off | 21.5 million | 0 | 71 to 90% | 0.5 to 3.8 s |

The slowest outcomes took 72 and 110 ms, which is past the deadline of 45. In the second run almost no page was whole once the second rack was off, nor in the seconds after its return. We did not trace that.
It does not show on eight simulated servers at a light load, where 99% of pages stay whole (`pages_are_whole_again_after_two_racks_have_lost_their_power_in_turn`).
`oncue verify` ran beside it, and found every list whole. But it failed, since one of the 640 shards had saved none of its few writes. Two of that shard's servers were among the most starved, and it had reached term 145.

## What would help

- Fewer sends. A page at 64 servers could reach all its shards on 22, and makes 109 sends.
- Choosing replicas by their round trips. A server that is only slow reports no load, and keeps its share of the calls.
