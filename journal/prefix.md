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

## Writes that go whole by chance

A quarter of `peak`'s writes are longer than the prefix. In the simulator such a write reaches its leader 270 µs later than a short one, and [the fleet missed the SLO by its writes](writes-without-a-probe.md).

A caller cannot know that 499 others are writing, so whatever it may send must fit the port 500 times. But that need only hold for the sum. And a part of a request saves no round trip, so the 622 bytes of a long write were wasted.
**A write of up to four prefixes now goes whole with the chance `prefix / size`, and otherwise sends only its announcement.** The mean is the same, and the budget that the server reports still governs it. By the workload's sizes, about half of the long writes are spared their grant.
500 writers of the worst size send 24 KB more or less by chance, where the port has 128 KiB that is otherwise for granted bytes.

These are the writes within 2 ms, in %, of simulated `peak` with 16 copies. Each column is good to about 0.7 points. The commit "Trial: trace a server, with switches for a write's prefix and for stops" has the options.

| | 64 servers, 66% busy | 128 servers, 66% busy | 128 servers, 82% busy | |
|---|---|---|---|---|
| before | 80.1 | 85.0 | 61.4 | |
| granted writes pass their caller's queue for the link | 80.2 | | | The wait is spread over every stage. |
| by chance, up to a packet | 83.5 | | 62.7 | |
| **by chance, up to 2,488 bytes** | | 87.1 | 64.7 | The median is 20 to 30 µs less. |
| always whole, up to 16 KB | 89.0 | | 70.4 | A ceiling. 500 such writers overflow the port. |

So it gains about a third of what could be gained by giving the guard up. The simulator's incasts have no writes, so a test of the protocol adds up what 500 writes send unasked.

It has two costs. A write that went whole to a server which then says nothing is in doubt, as a short one is, where one that waited for a grant ended as `Busy`. And `0d5881fc` takes no prefix of over a packet, so it asks for those writes again, which takes them as long as before.

Not built:

- **Credit that a caller saves up.** All 500 would have it at once.
- **Credit that the server hands out.** Every builder writes to every leader, so each would get 200 bytes.
- **A random delay in place of the grant.** The link would drain 500 writes of 1,300 bytes in about the time that a grant takes.

The same draw for ranking calls of up to 16 KB spared one grant in twenty, and 0.4 points of a simulated server's CPU. Two real runs could not show that, and the sum varies three times as much, so reads do not draw.

## The rules of prefixes and leases

A request starts with its `Announce` and up to 622 bytes. That is what lets 500 senders at once fit in
three quarters of the port's buffer. A write may [draw for more](#writes-that-go-whole-by-chance). Each report carries a budget for the next prefix to that service. One that is under seven eighths of that is believed for 5 ms.
A server takes a prefix whole or not at all, and asks again for one that is longer than its own settings allow.

Every request's prefix, and the start of a response of several packets, are charged to the link as they
arrive. Grants get what those leave, headers included.

Grants are cumulative, so any later one repairs a lost one. They are **leased**: if no new bytes come in time, their bytes and core time go back.
Bytes that come later are still taken. They, or a probe, put the request back in line.

**Responses** are granted by the caller. The first grant rides in the `Announce`. On first contact a read's is at most a prefix.
A response that is larger than its first grant sends only its `Reply`, and all its bytes wait for a further one.
Further grants are first come, first served, from the same link as requests. Their lease is a round trip and 10 ms at most.
A server that has said nothing for that long since a grant gets pings instead, until it answers.
