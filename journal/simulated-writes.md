# A simulated write's stages, and the builder with three copies

## Where a simulated write waits

The simulated 1,000 [missed the SLO by their writes](writes-without-a-probe.md). With four copies, 256 servers have cells of the same size, and gave nearly the same figures at the same costs: 99.890% of calls in time, and a median write of 1,847 µs.
"Trial: steer round slow servers, and trace a simulated write" has the trace. These are of 14,559 writes, in µs.

| stage | median | 90th percentile |
|---|---|---|
| from the start of its page until it arrives | 373 | 647 |
| the same, for the 30% that wait for a grant | 647 | 876 |
| it waits for a core | 44 | 92 |
| until the leader's log has it, and until a follower's has | 41, 190 | 41, 300 |
| until a log has flushed it, each | 650 | 1,010 |
| from its handler until the last of the three has | 1,030 | 1,380 |
| from then until the caller has the answer | 242 | 374 |

- **The largest wait is for the flush that is under way.** A flush takes 370 µs, and three saves in four find one. Two flushes at a time might take 300 µs off the median. Only 3% of the saves were for stamps.
- **A grant costs a write 240 µs,** which makes half of those writes late.
- **The first stage had two peaks, 250 µs apart, and that was the simulator's fault.** It planned a page's writes with its reads, which the library does not. In a cell a plan moves half of the pages to another lane, where a write had to open a session first. We had suspected the pacing of answers, with an estimate that was still cold.

Mending that is **a change of rig, and no gain.** The 256 then kept 99.907%, with a median write of 1,775 µs. That run also [steered round slow servers](slow-servers.md), of which it had none.

The simulator still sends nothing until a page is made, after about 260 µs. A real page starts its writes about 100 µs sooner.

## The builder with three copies

It keeps 98 to 99.3% of its calls within 2 ms, and this attempt did not mend that.

**The roofline.** Pages come at random, one a millisecond, and each holds something for a time `S`. A call is late if its page waits for about 1.3 ms. These are by the formula for such a queue.

| what a page holds | `S`, µs | pages that wait so long, % |
|---|---|---|
| the link, either way | 310 | 0.01 |
| all 16 cores, for the 6.1 ms that a page costs | 380 | 0.2 |
| the same, at 46% of the cores, as on a slow guest | 460 | 1.2 |

So the link would allow the SLO, and the cores only just allow 99.7% if no lane ever idles. [Over half of their time](crowded-pages.md#the-builders-profile) is the kernel's, for 219 sends, and the cover is within 2% of the fewest. The played servers are a second such queue.

"Trial: switches for a builder's sends" has these. Each cell has two seeds of 3 s. The guest grew quicker through the second round by more than most rows differ, and the first had up to 2.1% of steal where marked.

| | calls within 2 ms, % | builder's CPU, % |
|---|---|---|
| as it is, first in each round | 97.57, 97.95 | 42, 46 |
| at most 4 cores in a send at once, to spare the interface's lock | 92.36, 92.37 | 53, 57 |
| at most 8 | 97.11, 98.38 | 43, 45 |
| no call is held for the port, which then dropped 216 packets | 94.95 (steal), 97.79 | 47, 48 |
| answers' sizes are the mean of 512, and not 32 | 93.44 (steal), 98.63 | 47, 43 |
| a shorter queue for the outgoing link | 97.45, 98.77 | 42, 42 |
| no hedge before 1.8 ms | 92.80 (steal), 98.87 | 47, 41 |
| no core helps another's lane | 89.90 (steal), 98.98 | 47, 38 |
| three sends between reads | 95.76 (steal), 99.01 | 46, 41 |
| as it is, without a first design for slow servers, last in each round | 95.81, 98.75 | 44, 41 |

**None is kept.** We had guessed that the lock lets fewer sends through as more cores contend for it. But four senders were far worse, so the sends do run side by side.

The cluster of 8 at 1,400 kept 99.44 and 99.96% in the same rounds, and 98.69 and 99.89% of `feed-rank`. With no call held, or the longer mean, the quiet round kept 99.84 and 99.88% of those. So it still misses.
