# Herding

Every figure here is simulated, and of one run, unless it says otherwise.

## The problem

In `herd`, a fifth of the servers lose half their cores for 5 ms in every 10, and get them back in the same
instant. We feared that callers would rush at whoever looked idle. The first runs showed the opposite
trouble: callers knew nothing. Among 1,000 servers a builder calls one service on one server about every
80 ms, and a report lives for 4. So "the better of two replicas" was a coin toss. A server on half its cores
held announcements for their full millisecond and then refused them, and the budget for retries ran out.
At full size 99.29% of calls were within 2 ms and 84% of pages were whole, with a quarter of the cores idle.

## Options

- *Lend idle time as credit*, as first planned. Not built. A server cannot know which of 2,000 builders will
  call it next, so nearly all of the credit would expire unused.
- *Tell everyone the queues.* That is the control, `--balance least-loaded`. The simulator gives it away for
  nothing; a real fleet would need two million reports every 50 µs.
- *Let the server say "ask elsewhere".* Chosen. A first attempt that has another replica says so. If it would
  wait long, the server **deflects** it at its announcement. The news is one round trip old, and goes to one
  caller only, so there is nothing for a crowd to rush at. It costs a send, but no handler.

On 100 servers, for 50 ms:

| deflect at a wait of | at most | within 2 ms | pages whole | admitted, then refused | deflected |
|---|---|---|---|---|---|
| never | | 99.66% | 90.0% | 286 | 0 |
| 0.15 ms | twice | 99.94% | 99.8% | 19 | 55,505 |
| 0.3 ms | twice | 99.95% | 99.9% | 45 | 20,139 |
| 0.5 ms | twice | 99.94% | 99.8% | 136 | 11,440 |
| **0.3 ms** | **once** | 99.96% | 99.9% | 61 | 17,910 |

A second deflection gained nothing. Moves have their own budget, so that they do not starve hedges.

## At full size, against the control

![Queues over time, under both ways to choose a replica](../docs/herding.svg)

    cargo run --release -p oncue-sim --example herding -- docs/herding.svg

| 1,000 servers, 50 ms | shipped | `least-loaded` | the SLO |
|---|---|---|---|
| calls within 2 ms | 99.84% | 99.81% | 99.9% |
| the worst service | 99.59% | 99.48% | 99.9% |
| pages whole | 98.8% | 99.9% | 99% |
| longest wait for a core | 1.0 ms | 5.1 ms | 1 ms |
| admitted, then refused | 1,743 | 0 | 603 |

The control's queues are twice as long, and they swing: about a millisecond after the cores come back, the
servers that have just turned idle have a second peak. Ours fall without one.

**But the SLO does not hold, and the control's callers do about as well as ours.** With three replicas a shard,
one server gets six calls in 50 µs, which is too few for a stampede. The control keeps hedging, which hides
much of its swing. We guess that most of what both miss is requests that were in a handler when its core was
taken, which only a hedge can rescue; we did not count them. The full fleet also does worse than 100 servers.

## What it costs

Deflection helps when some replicas are busier than others. On a small cluster one page loads all of them at
once, and it is a small loss. On a real cluster of 8 at a quarter of `peak`, three runs of 5 s in turn:

| real | before | after |
|---|---|---|
| calls within 2 ms | 99.79, 99.89, 99.89% | 99.54, 99.82, 99.65% |
| admitted, then refused | 3,430, 2,765, 1,813 | 1,101, 770, 1,722 |
