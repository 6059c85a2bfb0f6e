# Congestion control

**The problem.** With a load an eighth over the racks' uplinks, 43% of simulated calls were in time where 89% could be. A caller [shed pages by its loss](racks.md#shedding-for-a-full-network), so the network had to keep losing for it to keep shedding.
That also took heavy loss with jitter for a full network, and saw nothing of a deep buffer, or of a link that was slower than its setting.

Figures are simulated and of one seed, unless they say otherwise. `oversubscribed` fills its uplinks at a scale of 1.34, so 89% of calls fit at 1.5, and 67% at 2. Most trials ran 64 servers in racks of eight, with the default 490 µs of buffer, for 0.1 s after 15 ms of warm-up. Their switches were read from the environment, and were never committed.

## What the traces showed

**The fabric has two stable states.** At 93% of the rate the mean queue is 60 µs and nothing is lost. Once a buffer overflows, 0.3 to 1.5 datagrams are lost for each that arrives, and that lasts: 200 servers still lost 0.5 with a third of the pages shed, well under the rate.
Probes (0.43 a call), hedges (5% of calls) and padded MTU probes (5%) fill the room. So a caller must leave that state hard, and then stay away from it. Loss cannot do the second, since it begins only at the cliff. Delay can.

**The open network is not quiet.** `peak` has a mean queue of 65 to 140 µs, in the hosts' own ports. A full uplink has 200 to 950. A controller that always steered by delay, as Swift does, would have a target inside that noise, and would give way to any TCP flow. So loss starts the loop, and delay steers it.

**The unit.** A builder makes a page each 1.5 ms, and meets each of 1,000 servers about every 10 ms, with two calls. An excess of an eighth fills the buffer in 4 ms. A window for each path would be under one packet and always stale, and a caller does not know the racks.
We reasoned this and did not build it. Paths therefore measure, and the origin has one loop. What it controls is the share of pages, since a window that holds back some of a page's calls spoils the page. With read copies a builder has fewer paths, and each is measured more often.

## The steps

| 50 to 200 servers | scale | calls in time, % | whole pages, % |
|---|---|---|---|
| shedding by loss, on 50 | 2 | 18 | 16 |
| an integral of loss behind a standing queue, on 50 | 2 | the level ran to 1.7, where 0.4 fits, and stayed | |
| proportional and integral in delay, a target of 300 µs, and overdue reads given up, on 200 | 1.5 | 51 | 13 |
| and a term in loss that acts at once, no hedges, no MTU probes, a target of 170 µs, on 64 | 1.5; 2 | 83; 63 | 83; 55 |
| and a leak of 0.1, with twice the gain and a target of 150 µs, on 200 | 1.5; 2 | 87; 64 | 87; 48 |
| a target of 110 µs, and a fifth of the loss tolerated once steering, on 64 | 2 | 65 | 64 |
| the same with a faster integral, on 200 | 2 | 66 | 65 |
| **as shipped,** with a stricter onset, on 200 | 1.5; 2 | 82; 65 | 82; 65 |

The fourth row's four changes were not measured apart. Without the leak, the callers' levels drifted apart, to a deviation of 0.25 around a mean of 0.4.
With eight copies of each shard, 64 servers at a scale of 2 had 60% of calls in time and 58% of pages whole.
The stricter onset costs five points at 1.5 in a run of 0.2 s, and eleven in one of 0.1 s: the collapse goes deeper, and the level overshoots.

## Telling a full network from a bad one

A full buffer lost 5 to 20 times as many datagrams in runs as singly. Random loss of 2% lost a tenth as many. That is the quickest sign, since it needs no history of the path. Callers of single datagrams lose no runs, so loss behind a standing queue counts too.

Each of these guards came from a case that shed wrongly:

| the case | the guard |
|---|---|
| one path becomes 1 ms longer and loses 10% | its queue must have been seen to grow, or another server must lose too |
| 3% of random loss, when the loop woke only for runs, and so saw a biased sample | it wakes for any loss |
| a round trip of 2 ms with 1% of loss shed 0.3% of calls | an eighth of the least round trip is jitter |
| `stalls` shed 0.08% of calls | an excess must last 2 ms |

### Reordering, and light callers

A later test put real processes behind a relay between two TUN devices, which adds a few hundred microseconds of noise. One caller made 100 pages a second, of four responses of 4 KB, on an idle link. Each cell is of one run on a loaded machine.

| percent of calls refused | `0d5881fc` | before | with both guards |
|---|---|---|---|
| 0 to 4 ms of jitter each way, and no loss | not run | 80 | 0 |
| that, and 4% of loss | 0 | 83 | 0 |
| 4% of loss | 0 | 55 | 0 |
| 4% of loss, in runs of four | not run | 55 | 0 |
| 4% of loss, as the round trip grows by 1 ms | not run | 78 | up to 15 |
| 4% of loss, as it grows by 10 ms | 0 | 55 | 58, [mended later](bugs/a-longer-lossy-path-sheds-pages.md) |

- **A gap that was filled counted twice.** Three overtaken datagrams were a run of three, and each then took back a *single* loss, which added three more. Now each overtaken datagram excuses three losses. A network that reorders a third of its datagrams therefore has no congestion control.
- **Noise passed for a standing queue.** Five samples of a light caller are easily all 100 µs over the least, and always span 10 ms. Shedding then changed nothing, so it never ended. Now losses count only while the mean queue is twice the mean time between datagrams, which is TCP Vegas's lower bound. A link that is filled only by callers that light is not controlled. The kernel's own drops, on loopback with no relay, shed nothing before either.
- **The target grew by at most 5 ms of time a step,** so a light caller still refused a third of its calls 2 to 5 s after the loss had ended. It now grows by the clock.

With 64 simulated servers for 0.15 s, calls in time went from 74.0 to 73.4% at a scale of 1.5, and from 62.0 to 62.4% at 2. `full_uplink` moved by up to eight points either way, in one run of each.
On real processes the three were measured only together. We thought of ending the loop when shedding does not lower the loss, and did not build it: a shallow buffer loses steadily too, and what is learned from it would ratchet up.

## Real processes

`full_uplink` puts three callers behind one shaped port of 100 Mbit/s. A cell is the percent of the pages that fit which were whole in 50 ms, at loads of 1.125, 1.5 and 3. Each is of one run on a machine with three times as many busy threads as cores.

| | 64 KiB | 4 MiB |
|---|---|---|
| shedding by loss | 89, 87, 75 | 10, 2, 0, and up to 43% timed out |
| the target is a third of the *mean* queue at a loss | 69, 60, 61 | 87, 87, 68 |
| a third of the *longest* | 91, not run, 88 | 98, not run, 1 |
| **and at most an eighth of the timeout** | 86, 90, 91 | 100, 97, 80 |

The second row had passed every simulation, and lost to the code that it replaced. A token bucket shows no queue until it is nearly full, so the mean was 100 µs of a 5 ms buffer, and the target fell to its floor.

## Slow links

A probe made a receiver ask for all that it lacked, which was mostly in the link's queue. Two writes of 1 MB offered a link of 10 Mbit/s 137 MB, and failed. Now a ping fences the bytes, by frames that every release has.

| two messages of 1 MB, percent of the link | requests | responses |
|---|---|---|
| 10 Mbit/s | 59 | 96 |
| 100 Mbit/s | 96 | 96 |
| 100 Mbit/s with 32 KB of buffer | 95 | 85 |

At 10 Mbit/s a request's window still comes from `link_gbit`, and two overflow 400 ms of queue. Ending probation at each eighth of a window gained one point, and was taken out.
A ping behind every granted request's probe raised the probes of a swamped server from 0.046 to 0.064 a call, so only requests of several windows have one.

## What it costs

`call_cost` runs 0.9% more instructions, or 130 a call, as cachegrind counts them.

| percent of calls in time | before | after |
|---|---|---|
| `peak`, 32 servers | 99.98 | 99.95 |
| `herd`, 32 | 99.97 | 99.97 |
| `incast`, 8 | 99.99 | 99.99 |
| `gray-link`, 16 | 99.98 | 99.98 |
| `peak` with 2% of loss, 16 | 99.20 | 99.18 |
| half of `peak` with 5%, 16 | 97.18 | 97.18 |
| `stalls`, 8 | 99.30 | 99.33 |

None of them shed a call. The loop never woke on `peak`, and we did not trace its difference. These runs still had a ping behind every granted request. At 93% of the uplinks' rate, one seed overflowed briefly and refused 0.04% of calls.

## What lost

- **Pacing, for shallow buffers.** With 60 µs of buffer and twelve servers, we slowed a caller's bookings of its link by two to five times. That gave 29 to 40% of calls in time, against 36% without, and under 3% of pages whole. Probes and what they draw are not paced, and one server's bundle is a third of such a buffer. The shipped loop has 34% and 20%.
- **Steering calls toward replicas with short queues,** through their weights, changed nothing at a scale of 1.5: 83.0% against 83.3%.

## Not done

- **ECN.** No socket reads or sets the bits. A mark could count as a loss behind a standing queue, and would help most with shallow buffers.
- A path that carries a small share of a caller's datagrams moves the pooled means little, so it is controlled late or not at all.
- Traffic of other protocols in the same queue was not simulated.
- At a scale of 3 an earlier setting had not converged after 0.1 s. The shipped one was not run there.
