# The prefix, and the link's budget

## The problem

500 senders can start toward one shard within 20 µs, and what each knows of that shard is milliseconds
old. So a prefix that shrinks cannot stop the first burst. The standing prefix itself has to fit the port's
512 KiB. But every request that does not fit its prefix costs the server one more send, and sends are most
of the cost of a call.

## Options

| prefix | 500 at once | |
|---|---|---|
| one full packet (`--prefix fixed`) | 750 KB | Overflows the port. Kept as the control. |
| the announcement alone | 82 KB | Not built. Every cache read would take two sends. |
| 622 bytes | 393 KB | Chosen: three quarters of the buffer. Cache reads and small compute calls fit. |

The budget then falls with the service's predicted start, to 96 bytes. It stops there because holding back
a 30-byte key saves nothing and costs two sends, just when the server is busiest.

Sending nothing at all of a request that does not fit would be easier on the port, since a partial prefix
saves no round trip. We have not measured it.

## Responses

A page's 300 responses are an incast too. Dividing the budget strictly gives each one packet, and then by the
workload's sizes one in four needs a grant, and so a second send from its server. Instead each call is *granted* an eighth of
what is free and *charged* its method's mean. On a slice at 60% of `peak`, 285 responses of 1.08 million
needed a grant. The price: if a method's responses all grow at once, the first page overflows the port.

## What failed

Grants were first capped at 128 KiB, then paced to the link's speed; [overload](overload.md) says why.
The simulator then showed that pacing alone drops packets in an incast: grants ran at the link's full speed
on top of 393 KB of prefixes that were still in the port. Now prefixes are booked against the link as well.

## On a real slice

Real cores take 1.5 to 2.2 ms to make 500 sends, so the burst never arises, and the comparison shows only
the cost. `incast` × 0.7, three runs of 3 s in turn, on a host that was taking 1 to 4% of the cores away:

| | the worst neighbour within 2 ms | packets dropped |
|---|---|---|
| adaptive | 77.4, 91.3, 90.5% | 2,128, 0, 140 |
| `--prefix fixed` | 94.7, 99.0, 98.3% | 35, 0, 0 |
| `--grants none` | 37.7, 88.7, 88.8% | 16,482, 0, 224 |

**There the full packet wins**, because half of the incasts are of 1,300 bytes and it spares them a grant.
On a calm host, with an in-memory cache, adaptive gave 99.69, 99.85 and 99.82% and dropped nothing.
