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

There a second deflection gained nothing; at full size it does, below. Moves have their own budget, so that they do not starve hedges.

## At full size

The full fleet held only 99.84%. We traced every late call, and they were nearly all to the two services whose requests
need grants. The largest group had been deflected onto a second server that was as bad, and held there for over 1 ms.

On 200 servers for 30 ms, each row on top of the last. The last two columns are good to about 0.02.

| | within 2 ms | `ads-rank` | `feed-rank` |
|---|---|---|---|
| one deflection | 99.895% | 99.68% | 99.75% |
| two, also of hedges and of reads that have been held; work that is stuck in a missing core leaves the prediction; lanes are taken over in rotation | 99.918% | 99.77% | 99.81% |
| the second deflection only from 0.55 ms | 99.927% | 99.79% | 99.84% |
| grants 200 µs earlier, and later attempts skip their caller's line | 99.945% | 99.86% | 99.90% |
| small granted requests leave their caller first | 99.952% | 99.89% | 99.88% |

What failed:

- *Earlier grants for everyone.* A real slice then missed `hot-cpu`: 99.81 and 99.83%, against 99.99% twice, in turn.
  Granting just in time is worth several percent of capacity. Only reads that can move come early now.
- *A head start in the server's queue for later attempts.* No gain on 200 servers. On 1,000 it pushed fresh requests
  past their millisecond: 1,682 were admitted and then refused, instead of 98.
- *Hedging after 650 µs.* Four times the hedges, and 99.906%.
- Deflecting at 0.2 or 0.45 ms, missing a core after 200 µs, and a larger budget for hedges changed nothing that we could measure.

## A host that is short of cores

The ranking services still had only 99.73%. On 200 servers nearly any change passed, so these runs are all of
1,000 servers for 50 ms, with the workload's seed.

| | `ads-rank` | `feed-rank` | pages whole | admitted, then refused |
|---|---|---|---|---|
| before | 99.73% | 99.75% | 99.8% | 72 |
| **a host that is short of cores deflects from 0.05 and 0.25 ms, and stands in at lanes sooner** | 99.85% | 99.84% | 99.9% | 25 |
| and a refused read goes straight back to a replica that had only deflected it | 99.85% | 99.85% | 99.8% | 22 |
| and later attempts are granted earlier, and a third can be deflected back | 99.87% | 99.85% | 99.8% | 38 |
| much the same, but hedging after 650 µs | 99.62% | 99.60% | 91.9% | 263 |
| later attempts granted earlier, with a head start of 0.4 ms in the queue | 99.86% | 99.84% | 99.3% | 1,113 |

We ship the second row. One core that is 200 µs overdue is probably in a long handler, but a quarter of them at
once have been taken. So the host knows before any one core counts as missing, and keeps what it has left for the reads
that have nowhere else to go. A host with all its cores behaves as before.

We had guessed that the cure was to favour reads on their last chance. It only moves the misses, since where those
reads gather there are too few cores for them. It is also less stable: with the fourth row, `overload` admitted and then
refused 562 calls instead of 5, and the control, which never deflects, fell to 99.41%.

**The SLO still does not hold: two services miss their 99.9%.** What is left has three causes. In a trace of a
variant with the same result, of about 2,400 late or failed ranking calls:

- A fifth waited for their own builder's link, which one page fills for 0.5 ms.
- A quarter were rescued by a hedge, too late.
- Over half were refused or deflected twice. These come from the **placement**. The benchmark puts shard `n` of every
  service on servers `n` to `n + 2`, so a server can shed load to only four others. Where several in a row lose cores,
  that stretch of the ring is overloaded, whatever the transport does.

To check the last, we gave each compute service a stride of its own round the ring. That cause all but vanished, and the
second row held the SLO, with 99.97% and 99.94%. We did not keep it: it makes the test easier and the product no
better, and it lifts the control to 99.96% of all calls too. But it is good advice: **do not put all services' replicas on the
same three servers.**

## Against the control

![Queues over time, under both ways to choose a replica](../docs/herding.svg)

    cargo run --release -p oncue-sim --example herding -- docs/herding.svg

| 1,000 servers, 50 ms | shipped | `least-loaded` | the SLO |
|---|---|---|---|
| calls within 2 ms | 99.939% | 99.899% | 99.9% |
| the worst service | **99.84%** | 99.73% | 99.9% |
| pages whole | 99.9% | 99.99% | 99% |
| longest wait for a core | 1.0 ms | 5.2 ms | 1 ms |
| admitted, then refused | 25 | 0 | 603 |

The control's queues are longer. With three replicas a shard, one server gets six calls in 50 µs, which is too few for
a real stampede. So its callers do nearly as well as ours, at the price of over twice the hedges. It gains from the quicker
stand-ins too, and its share of all calls is now too close to 99.9% to call a miss.

## What it costs

Deflection helps when some replicas are busier than others. On a small cluster one page loads all of them at
once, and it is a small loss. On a real cluster of 8 at a quarter of `peak`, three runs of 5 s in turn:

| real | before | after |
|---|---|---|
| calls within 2 ms | 99.79, 99.89, 99.89% | 99.54, 99.82, 99.65% |
| admitted, then refused | 3,430, 2,765, 1,813 | 1,101, 770, 1,722 |
