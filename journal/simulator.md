# The simulator

Every figure here is simulated, and of one run, except the times and the memory that runs took.
[docs/simulator.md](../docs/simulator.md) says what is modelled, and compares it with a real slice.

## The problem

50 ms of `peak` is 30 million calls among 3,000 hosts with 48,000 polling cores. It must run the shipped code,
repeat exactly, and fit in 10 minutes and 20 GiB.

## Choices

- **Windows, not one queue of events.** No packet arrives in under 25 µs, so for that long hosts cannot affect each
  other, and any thread may run any of them. Each host has its own random numbers, and takes packets in order of time,
  sender and number. A test compares whole reports across thread counts.
- **Threads only where they pay.** With 20 threads for 16 servers, a million calls took 40 s on a busy machine, and
  the profile was nearly all waking and waiting. Now there is a thread for each 30 calls in a window, and quiet windows
  run on one.
- **Cores sleep instead of polling**, and wake at the instant at which a poll would have found something.
- **A turn is cut into steps.** Running a whole turn at one instant would be faster, but eight sends are 75 µs, and other
  cores would see their results early.

We guessed 5 µs of real time for a call. It is 15 to 30 on a few servers and about 60 at full size, where every host's
memory is cold in every window. The profile is flat. The full `peak` took 173 s and 14.4 GiB on 32 shared cores.

We also guessed 0.4 µs for a step of the protocol. A real slice then said 3.5, and for a while both could be chosen.
The real code has since become about as cheap as the guess, so only the guess is left.

## The swarm

`cargo xtask swarm --seeds 100000` at `63817bc`, run as ten slices of 10,000: **0 failed**. They made 166 million calls,
53 million of them refused or timed out, through 1.6 million faults, 134,949 of them lost disks. It took under
15 minutes on 8 shared cores.

We ran them again at `cba4c8e`, and **one failed**: in seed 8203 a dead sender kept its credit. Its request had lost its lease, and a probe had put it back
in line, where only a request that had never been granted had a time limit. So it could claim its service's time until its deadline. Both now have that limit,
and the suite runs the seed. At `f9b2bb2` all 100,000 pass, in four minutes.

To see that it can fail, we planted three bugs, one at a time, and ran the suite's 200 seeds:

| bug | seeds that failed | as |
|---|---|---|
| a write is sent again to a server that has restarted | 1 | it ran twice |
| a replica trusts its disk when it starts | 29 | saved writes were lost, among others |
| a closed attempt keeps its first grant | 130 | stranded credit |

The first 5,000 seeds had two failures, 3167 and 4752, each a call unanswered long after the faults. The fault was
the model's. A port charged a whole send to its buffer at once, so 65 KB could not pass an empty 64 KB port. A send
arrives no faster than the port drains, and needs room only for what is queued ahead of it. Both seeds pass unchanged.

## What it found

At first:

| workload, 1,000 servers, 50 ms | within 2 ms | |
|---|---|---|
| `peak` | **97.4%** | a collapse that spreads; see below |
| `herd` | **99.84%** | see [herding](herding.md) |
| `incast` | 99.93% | no drop at a server's port and no timeout, but **9,446 drops** at builders' ports |
| `incast`, `--prefix fixed` | 99.95% | 979 drops at servers' ports, and 4,968 at builders' |
| `faults`, at a quarter of the rate for 200 ms | 99.98% | 32 servers struck; 1,112 timeouts; hedges and probes were 0.9% of calls |

No answer was wrong in any run, and every call ended within 50 ms.

**Grants piled on an incast.** 500 prefixes fit the port, but grants then ran at the link's full speed on top of them,
and 282 packets were dropped with no other load to speak of. Prefixes are now charged to the link, and none is.

**A server's uplink can fill, and nothing noticed.** In `peak`, the three replicas of one popular shard sent at
100% of their links. Admission and reports look only at cores and the downlink, so callers kept coming, then hedged and
probed, and the three were soon offering 230%. Elsewhere three neighbours began to refuse together, and the refusals
spread along the ring by about a server each way every 2 ms. We think that a write had made their hottest key large; we
did not confirm it. Budgets for retries do not stop this, because they are a share of a builder's calls to the whole
fleet. Responses now wait for that link in the server; see [shedding](shedding.md).

**Builders' ports drop packets when pages overlap.** `peak` on 500 servers, 25 ms:

| | drops | within 2 ms |
|---|---|---|
| as shipped | 8,777 | 99.856% |
| large responses' first grants are not charged to the link | 8,353 | 99.849% |
| the same, and grants get what first grants leave of their budget, and 192 KiB | 5,179 | 99.862% |
| grants get what first grants leave, and 64 KiB | 1,874 | 99.771% |
| the first grant and the wait for a hedge start when a request leaves | 11,734 | 99.846% |
| small responses are charged to the link too | 32,795 | 99.634% |

None reaches 99.9%, so none was kept. What worked was holding a page's requests back until there is room for
their responses; see [the prefix](prefix.md).

## Wrong answers that were not

At 2.5 times `peak` on a slice, the checker reported reads of writes that nobody had sent. A write enters the record when it ends, and
a run stopped 50 ms after its last call was due. So those writes seemed to have been open for over 50 ms, which would break a promise.

They had not. We timed every call from its real start, in runs that went on for a second more. On slices at 2.5 and 5 times `peak`,
no read was open for over 20.3 ms, and no write for over 22.1 ms. They had *started* late: the one host that plays all 2,000 builders
had 13 cores, which were 99.9% busy, and it ran up to 105 ms behind. The run stopped while it was still starting calls.

| `--servers 1 --scale 2.5 --seconds 0.3` | calls offered | wrong | no outcome | latest start | slowest outcome |
|---|---|---|---|---|---|
| as it was | 382,782 | 8 | 5,938 | 95 ms | 112 ms |
| the run waits for its builders | 449,582 | 0 | 0 | 105 ms | 124 ms |
| and their cores grow with the load | 449,582 | 0 | 0 | 0 | 22 ms |

The checker of histories is unchanged. The audit gained a rule: a call that is still open 50 ms after its start is wrong, even one
of the warm-up. The search also found three things that had been hidden:

- The calls that were never started, 15% of the load, were missing from `offered`.
- The simulator's copy of the cache's client gave a read a second deadline when a replica sent it elsewhere, so that in `colocated`
  reads took up to 40 ms. The real client keeps the first deadline, and now so does the copy.
- The slow builders had been shielding the server. Given all of 2.5 times `peak`, it answers 33% of the calls in a run of 0.3 s, and 54% in
  one of 1 s. **At 5 times it answers none**: its cores spend all their time on the transport. Every call still ends in time. That is not cured.

## Predicting a real machine

With its default costs the simulator held `steady` at 2,600 pages a second, on a day when a real slice ran out of cores at 1,400.
`--costs-from` takes three shares of the cores from a real run far below capacity: the transport's, the handlers' and the stalls'.
We chose that over timing sends in a small program, since a real run also pays for encryption, locks and cache misses, and needs no new tool.

From a run at 600, it held 1,300 and narrowly missed 1,400, with `--slo-us 15000`. The real slice held 1,400 and missed 1,500, so the prediction is 7% low.
At 1,200 it predicted 57.8% of the cores for the transport, and two real runs used 58.3 and 59.4%. [The table](#with-a-real-machines-costs) has the rest.

That compares the two only where they saturate. By the SLO as written the real slice held no rate that we tried, and even the wide one failed at 1,100, 1,200 and 1,300.
Those three runs had stalls for 0.4 to 0.7% of the time, and the one that held for 0.3%. Our guess is that a virtual machine's cores stall together, where simulated ones stall alone.
The real runs were of a build without link-time optimisation, a few changes older than the simulated ones.

Our first version simulated only 0.1 s to match the real run. Opening the sessions weighed too much in that, and its costs came out 6% low.

## Against a real slice

`--servers 1` simulates the slice: one server, single calls from 2,000 identities on 13 cores (more above `peak`'s load), and a wire
of 2 µs. The aim is CPU within 10 points, and p50 and p99 within a factor of 1.5. All of these meet it.

    oncue bench workloads/peak.toml --on slice --scale 0.5 --seconds 3
    oncue bench workloads/peak.toml --on sim --servers 1 --scale 0.5 --seconds 1

Each cell is CPU in use (handlers and transport), then p50 and p99 in µs.

| workload | `--scale` | real | simulated |
|---|---|---|---|
| `peak` | 0.25 | 17%, 25, 160 | 18%, 32, 180 |
| `peak` | 0.5 | 34%, 31, 184 | 35%, 41, 202 |
| `peak` | 0.75 | 51%, 41, 220 | 53%, 55, 236 |
| `hot-cpu` | 0.4 | 34%, 87, 539 | 34%, 98, 555 |
| `hot-cpu` | 0.7 | 60%, 100, 571 | 60%, 116, 587 |
| `hot-cpu` | 1 | 86%, 124, 707 | 86%, 138, 683 |

Each figure is of one run at `f9b2bb2`: 3 s on a calm virtual machine, and 1 s simulated. The real runs use sockets,
whose costs are the ones modelled.

**The simulator has one speed, where a real host has several.** In slower phases, on earlier code, the same machine had twice the simulated
p99 for `peak` at 0.75, or needed 69% of its cores for that and 96% for `hot-cpu` at 1, and held neither.
So with its default costs, use it to compare policies and to find what breaks at scale. Do not
read a capacity from it.

## With a real machine's costs

    oncue bench workloads/steady.toml --on slice --scale 0.3 --seconds 3 --json light.json
    oncue bench workloads/steady.toml --on sim --servers 1 --seconds 1 --costs-from light.json --find-capacity

`--costs-from` scales the transport's costs, the handlers' overhead and the rate of stalls until a simulated slice uses its cores as the real one did.
The real run may use at most 60% of its cores, so the capacity is a prediction. On one virtual machine, in a slow phase, a run at 600 pages a second
made a send cost 18.1 µs. Each cell is the CPU in use, and whether the SLO held with `--slo-us 15000`.

| pages a second | real | with `--costs-from` |
|---|---|---|
| 1,100 | 70%, missed | |
| 1,200 | 79%, missed | 80%, held |
| 1,300 | 83%, missed | 86%, held |
| 1,400 | 88%, **held** | 93%, missed narrowly |
| 1,500 | 88%, missed: 12% refused | 96%, missed: 2% refused |

So it predicts where the cores run out, 1,300 against 1,400, where the default costs say 2,600. **It does not predict a noisy machine's misses.** The real runs from 1,100 to 1,300
each failed 0.1 to 2% of their calls with cores to spare. At the usual 2 ms the real slice held neither 600 nor 1,200, and the simulated one held both.
Each figure is of one run, of 2 s real or 1 s simulated.

## Where it stands

| workload, 1,000 servers, 50 ms | within 2 ms | the worst service | packets dropped |
|---|---|---|---|
| `peak`, 29.9 million calls | 99.945% | 99.926% | 0 |
| `herd` | 99.901% | **99.73%** | 0 |
| `incast` | 99.990% | 99.982% | 0, and no timeout |
| `incast`, `--prefix fixed` | 99.989% | 99.983% | 478, all at servers' ports |

## What fails a seed of the swarm

Each seed picks 3 to 5 servers, their cores, MTU, buffers, disks, drift of up to 2%, policies, sizes, and
events. For 1.2 s it kills, pauses and cuts off any number of servers at once, cuts the power to all of
them, brings servers back on old or empty disks, and kills and cuts off builders. Each shard keeps two
disks that are whole. In half of the seeds, paths also begin to drop large datagrams. Then it heals everything but those. A seed fails if

- an answer is wrong, the history breaks a promise, or a saved write is missing at the end;
- a write's handler ran twice for one call, or ran although the call ended as `Busy`;
- a call has no outcome within 50 ms, or a handler starts more than 1 ms late;
- 1.5 s after the healing a replica has not caught up, or any later call is not answered. Only a slowed service's calls are excused, while a handler of it that ran at the healing
  still runs. The load then goes on until at least 0.2 s after that handler's end;
- a dead sender still holds credit, while it is down and long after its leases;
- after the load a host still holds credit, of its link or of its workers;
- anything panics. Overflows and debug assertions are checked.

Each seed also has a **lasting** run, of the transport and the scheduler without the store, which `--lasting` runs alone. Two to four hosts call each other with deadlines
from 1 ms to 60 s and messages of up to 4 MiB, and handlers wait for up to a minute. Hosts die for good, restart, are cut off, grow slow, are overloaded and give calls up.
Every request that a handler has must be charged. Four seconds after the faults, every host must serve every method within 20 ms, while calls to the dead are still open.
Two minutes later the hosts must hold nothing, and after 72 and 143 idle minutes they must serve again.
