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

That still left two services at 99.85%.

## Where the rest was

We logged both ends of every late ranking call. Of 2,250 on the workload's seed, 1,457 had been deflected twice, 396 were in a
core when it was taken, and 379 waited for their own builder's link. Then we printed each server's time, millisecond by millisecond.

The late calls came from about ten **stretches of the ring**. Shard `n` of every service is on servers `n` to `n + 2`, so where four or five servers of six
lose cores, the load has nowhere to go. Even a perfect assignment keeps the worst stretch 86 to 93% busy, depending on the seed. And there
each short server spent **a third of its eight cores on transport, half of that on deflections**: 125 a millisecond, at 11 µs each.
Deflection was the cure, and it was eating the slack that it needed.

All of these are 1,000 servers for 50 ms, on the workload's seed. Each is good to about 0.01.

| | `ads-rank` | `feed-rank` | pages whole |
|---|---|---|---|
| before | 99.849% | 99.844% | 99.9% |
| *tied announcements:* after one deflection, ask all three, and send to the first that grants | 99.835% | 99.812% | 96.1% |
| the same after two deflections | 99.877% | 99.859% | 98.6% |
| callers avoid a host that was short of cores in the last 100 ms | 99.848% | 99.845% | 99.9% |
| the same, six times in ten | 99.874% | 99.860% | 99.9% |
| **A:** last attempts are granted as early as movable ones, and a short host counts all services' work when it deflects | 99.878% | 99.862% | 99.9% |
| A (on all hosts), and avoiding short hosts six times in ten | 99.905% | 99.893% | 99.9% |
| much the same, but all hosts deflect from 0.15 ms | 99.841% | 99.816% | 99.8% |
| **B:** A (on all hosts), and callers weigh replicas by **strain** | 99.928% | 99.908% | 99.98% |
| B, with half that weight | 99.914% | 99.896% | 99.9% |
| B, with no special thresholds on short hosts | 99.907% | 99.882% | 99.9% |
| B, standing in at three lanes a turn | 99.922% | 99.904% | 99.9% |
| B, and large announcements leave their builder first | 99.928% | 99.900% | 99.8% |
| **C:** B, and so do their granted bytes, and later attempts; a turn on the link goes by the call's age | 99.936% | 99.924% | 99.9% |
| C, and a request that has been held for 0.5 ms goes to the back | 99.946% | 99.920% | 99.9% |

We ship C, with two changes. Only a short host counts all services' work, which did as well. And small later attempts do not go first, since that [fed storms](storms.md#two-mistakes).

**Strain** is the share of reads that a host has lately deflected. It rides on every answer, and a caller remembers it for a quarter of a second,
where it remembers a queue for 4 ms. A call that is never sent to a busy host costs that host nothing. It is old news, so it only tilts the odds.

Our wrong guesses:

- *Late binding would be the answer.* It fits the idea well: announcements are small, and a grant says that a core is free. But it triples the
  announcements at exactly the hosts that have no time for them. Their transport rose from 2.7 cores to 3.5.
- *The thing to avoid is a host that has lost cores.* That pushes load onto the one healthy server in the middle of a bad stretch. What must be avoided is
  pressure, healthy or not, so that load flows out to the ends.
- *Lower thresholds spread load sooner.* They add sends faster than they move work.
- *A host should report requests that are stuck in a stolen core.* Not built. The traces show that it would know only about 100 µs before the caller hedges anyway.

## The result

    oncue bench workloads/herd.toml --on sim --seconds 0.05 --seed N

At `cba4c8e`. A seed picks which 200 servers lose cores, and 5 is the workload's own. We tuned on 5, and looked at 11 to 14 as we went.

| seed | 5 | 11 | 12 | 13 | 14 | 15 | 16 | 17 |
|---|---|---|---|---|---|---|---|---|
| all calls, % | 99.965 | 99.956 | 99.966 | 99.975 | 99.927 | 99.982 | 99.977 | 99.947 |
| the worst service, % | 99.917 | 99.908 | 99.915 | 99.938 | **99.820** | 99.948 | 99.937 | **99.861** |
| pages whole, % | 99.99 | 99.13 | 99.98 | 99.99 | 99.00 | 99.98 | 99.99 | 99.11 |

**The SLO holds for six seeds of eight.** On seed 5, deflections fell from 294,000 to 209,000. Most late calls now come in the first of a run's five
episodes, before any caller has heard of strain: 471 of 657 in a trace of C.

Seed 14 has a stretch of fourteen servers, ten of them short, that a perfect assignment would keep 93% busy. No transport will fix that, but placement does.
With `--compute-replicas scattered`, which gives each compute service its own triples, seeds 14 and 17 hold with 99.954% and 99.959% for the worst service.
So **do not put all services' replicas on the same three servers.** The function that scatters them has since become `oncue::scatter`, and the default on every rig.
It takes its distances from a hash of the service's name, so that users need not number their services. The other figures on this page are of `--compute-replicas ring`, the harder test.

## Against the control

![Queues over time, under both ways to choose a replica](../docs/herding.svg)

    cargo run --release -p oncue-sim --example herding -- docs/herding.svg

| 1,000 servers, 50 ms, at `f9b2bb2` | shipped | `least-loaded` | the SLO |
|---|---|---|---|
| calls within 2 ms | 99.965% | 99.931% | 99.9% |
| the worst service | 99.917% | **99.816%** | 99.9% |
| pages whole | 99.99% | 99.99% | 99% |
| longest wait for a core | 0.98 ms | **5.1 ms** | 1 ms |
| hedges | 18,053 | 42,144 | |

The control misses the SLO on each of seeds 5, 13 and 14, where its worst service has 99.82, 99.83 and 99.61%. Its queues swing to 3 and 4 ms in the bad stretches.
But **its share of all calls is mostly still over 99.9%**: 99.93, 99.94 and 99.86%. Half the calls are cache reads, which are hardly ever late either way.
And with three replicas a shard, one server gets six calls in 50 µs, which is too few for a real stampede. It also shares all that we did
at the builder, and knows every queue in the fleet for nothing. We did not weaken it.

That control also let requests wait for a core for up to a second, which is why its longest wait is 5.1 ms. It now keeps the limit of 1 ms,
so that it differs from what we ship only in where a call starts. A real stampede needs more than three replicas to choose from, and
`--compute-replicas any` provides that.

## What it costs

Deflection helps when some replicas are busier than others. On a small cluster one page loads all of them at
once, and it is a small loss. On a real cluster of 8 at a quarter of `peak`, three runs of 5 s in turn:

| real | before | after |
|---|---|---|
| calls within 2 ms | 99.79, 99.89, 99.89% | 99.54, 99.82, 99.65% |
| admitted, then refused | 3,430, 2,765, 1,813 | 1,101, 770, 1,722 |
