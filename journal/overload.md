# Why overload fed itself

## The problem

The first version held at 60% of `peak` and collapsed at 80%, and it stayed collapsed. At full rate, for
3.0 million calls offered, callers sent 890,000 probes, 295,000 hedges and 290,000 retries. The server made
2.6 sends for each answer, and admitted 640,000 requests only to refuse them later. A refusal or a pong
costs a send, which is most of what a cache hit costs, so every one of them made the queue longer.

## What fed it, in the order found

1. **Probes had no budget.** They were meant for loss, but under overload silence means a queue. Now an
   attempt that has heard nothing pays for its first two probes, and does not probe if it was hedged.
2. **The prediction ignored the cost of reading the network.** Under a flood that is much of each core, so it
   admitted more than could run. A core's availability now leaves that time out.
3. **The cap on granted bytes was one round trip's worth.** When senders slowed down, 128 KiB no longer
   filled the link. Announcements then waited out their millisecond and were refused, with cores idle:
   9,288 early refusals at `peak` × 0.8, and none of whole requests. Grants are now paced to the link's
   speed, under a cap three times as large.
4. **A reserve for each caller is not a budget.** Each could spend 300 extras at once. That is nothing to
   one busy page builder, but 2,000 quiet callers held 600,000 between them. Savings now fade with a
   half-life of 400 ms, and an idle caller has 3.
5. **Held announcements were hedged.** A server holds one in silence for up to 1 ms, and callers hedged
   after 0.5. So exactly the requests that the server had chosen to delay were sent twice. They now get 1.2 ms.

The last two together, with the least patience raised from 500 to 750 µs. Three runs of 3 s in turn, on a
slice with an in-memory cache (`18cf7a2` against `4237acf`):

| | before | after |
|---|---|---|
| `incast` × 0.7: hedges | 55,690, 57,344, 62,068 | 9,500, 11,257, 7,053 |
| the worst neighbour within 2 ms | 94.7, 94.3, 95.2% | 99.0, 98.1, 98.8% |
| `contended`: the worst neighbour within 2 ms | 90.2, 92.3, 71.8% | 96.8, 98.6, 99.0% |

## A wrong guess

With that done, `peak` × 0.8 still lost about 100 calls a run that no server had refused. We looked for a
race in [shedding](shedding.md). It was the warm-up: a cold start raised each caller's pressure, one report
could lower it by only 10 ms' worth, and a quiet caller took a second to hear enough of them. Pressure now
fades with time. `peak` × 0.8 then held in two runs of three.

## What is left

A pause of the whole machine for 10 ms, at 70 to 80% of `peak`, still costs several times that to recover
from. On a slice much of this is the builders, whose 13 cores are as busy as the server's 16.
