# Storms: why 2 ms cost 10

## The problem

Near capacity, most runs of `peak` that missed the SLO did so in a **storm**: 50 to 300 ms in which everything was late. On an AMD guest at 1,500 pages a second
five runs of 14 had one. Some began with a stall of 2 ms. [Our first attempts](outgoing-link.md#why-runs-miss), on real machines, were lost in the noise.

The simulator makes one at will, in a second. Add this to `peak.toml`, and run it with `--on sim --servers 1 --seconds 0.1`:

```toml
[[event]]
kind = "busy_cores"
at = 0.5
for_ms = 2
cores = 16
```

The stall holds up 1,200 calls. **It made 6,300 late**, and 2,500 of those were refused.

When the cores come back, the sockets hold requests that are too old to run, and a hedge for most of them. Each was refused, as promised. But a refusal is a send,
and costs 11 µs where an answer costs 14. So refusing did not catch up, everything behind grew too old as well, and was hedged in its turn.
With every call sent twice the server had 140% to do. That lasted until the callers' budgets ran out.

## Options

Simulated, with four stalls a run; the mean of two seeds.

| | late | not answered |
|---|---|---|
| refuse everything that is too old | 20,100 | 11,400 |
| and do not count that as a flood, so that callers may retry | 21,300 | 10,500 |
| refuse it without saying so, until its caller probes | 9,500 | 4,100 |
| **treat a small read as lost**, after 0.75 ms in the socket | 9,900 | 2,800 |
| after 0.6 ms | 8,100 | 1,900 |
| **after 0.5 ms** | 7,400 | 1,600 |
| after 0.6 ms, and large reads too | 8,000 | 1,600 |

A read that is treated as lost costs no send and no record, and the probe that follows can still run. Writes are always answered.

## Two mistakes

**Dropping every stale read broke a promise.** We reasoned that its caller is about to ask again. But only 5% of calls may, and one slow handler is enough
to keep a core from its socket. [The audit](audit.md) ran a handler of 2 ms, and 2,109 of 3,000 reads timed out where all had been refused before.
So a lane now answers stale reads for as long as that takes under a tenth of its core, and drops at most one for every ten that it keeps.

**We had just made storms worse.** To help [the herd](herding.md), later attempts went ahead of first ones at the caller. We found the cost only
by switching each recent change off in turn. We think that hedges then kept first attempts waiting until those were hedged too.

| one stall, the mean of eight seeds | late | not answered |
|---|---|---|
| before all this | 6,300 | 2,500 |
| stale reads are dropped within those limits, and later attempts go first | 3,200 | 440 |
| **and they wait their turn** | 1,500 | 240 |

## On a real machine

An AMD guest, six runs of each in turn. This is `7c8d442`, which had both mistakes, against `0c34e7a`; other changes lie between them too.

| `peak` on a slice | calls within 2 ms, % | SLO held |
|---|---|---|
| 1,600 pages a second, before | 96.25, 83.93, 99.99, 99.96, 95.72, 99.79 | 1 of 6 |
| after | 99.97, 99.98, 99.10, 99.97, 99.98, 99.98 | 5 of 6 |
| 1,800, before | 88.23, 91.53, 99.72, 99.39, 90.50, 98.77 | 0 of 6 |
| after | 99.89, 99.10, 98.82, 89.76, 98.96, 99.93 | 1 of 6 |

Storms are rarer and smaller, but **not gone**. In the same runs `hot-cpu`, which that guest cannot hold, was a little worse in five pairs of six: 99.77% against 99.80% at the median.
