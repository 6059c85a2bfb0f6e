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

## When pages pile up

Three or four pages at once overflowed a *builder's* port: 9,446 drops in 50 ms of a simulated `incast`. Shrinking first
grants only moved the trouble. Calls are now held at their own host while 320 KiB of responses are expected, and the same
run drops nothing at any port.

That budget turns over once a round trip, so whatever delays requests slows the pile. Simulated `peak` on 200 servers:

| | within 2 ms | the worst service |
|---|---|---|
| granted requests may queue 110 µs deep on the builder's link | 99.932% | 99.917% |
| and responses that need a grant go before held calls | 99.919% | 99.898% |
| first grants twice as large | 99.929% | 99.915% |
| 352 KiB expected, which leaves less room for error | 99.950% | 99.949% |
| **60 µs deep, and growing more slowly with age** | 99.957% | 99.945% |

## On a real slice

Real cores take milliseconds to make 500 sends, so the burst of prefixes never arises, but that of 16 KB requests does.
`incast` × 0.7, one run of 3 s each, on a calm host:

| | the worst neighbour within 2 ms | the target's own calls | packets dropped | timeouts |
|---|---|---|---|---|
| as shipped | 99.995% | 97.4% | 0 | 0 |
| `--grants none` | 99.44% | 99.1% | 16,636 | 473 |

On older code and a noisy host, `--prefix fixed` did better for the neighbours than the adaptive prefix (94.7 to 99.0%
against 77.4 to 91.3%), since half of the incasts are of 1,300 bytes and it spares them a grant. Only the simulator shows
what it risks.

## The rules of prefixes and leases

A request starts with its `Announce` and up to 622 bytes. That is what lets 500 senders at once fit in
three quarters of the port's buffer. Each report carries a budget for the next prefix to that service. One that is under seven eighths of that is believed for 5 ms.
A server takes a prefix whole or not at all, and asks again for one that is longer than its own settings allow.

Every request's prefix, and the start of a response of several packets, are charged to the link as they
arrive. Grants get what those leave, headers included.

Grants are cumulative, so any later one repairs a lost one. They are **leased**: if no new bytes come in time, their bytes and core time go back.
Bytes that come later are still taken. They, or a probe, put the request back in line.

**Responses** are granted by the caller. The first grant rides in the `Announce`. On first contact a read's is at most a prefix.
A response that is larger than its first grant sends only its `Reply`, and all its bytes wait for a further one.
Further grants are first come, first served, from the same link as requests. Their lease is a round trip and 10 ms at most.
A server that has said nothing for that long since a grant gets pings instead, until it answers.
