# Bursts that can be served

**The aim is not met.** Of the bursts that an ideal scheduler finishes in 70% of their timeout, none should have a hole in simulation,
and at most 1 in 100 on real cores. Two rounds of work took the simulated share from 41% to 13%, and [then to 6%](#the-second-round). On real cores it went from 63% to 41%, and then to 29%, or 70 rounds of 240.

## The problem

Four bursts had holes on idle hosts: calls that follow a neighbour's slow call, a fetch of 15 MB, a burst with a second replica, and 4,000 small reads.
Each had its own cause, so we wanted a search, and something to say which bursts are fair to ask for.

## The test

    cargo run --release -p oncue-sim --example bursts -- --seeds 1000
    cargo run --release -p oncue-sim --example bursts -- --seed 486
    cargo run --release -p oncue-bench --example real_bursts -- 100

A seed draws one caller, 1 to 8 leaves, their cores, 1 to 3 replicas, and one to three fan-outs of reads. Those have handlers of 2 µs to 5 ms, and messages of 16 bytes to 200 KB.
Two fan-outs may share a method, which then has two costs. Six bursts in ten are made as large as the oracle can finish in 70%, up to 5,000 calls in a fan-out.
The first four seeds are the four above. Each burst is sent three times, 100 ms apart, and the first time no host knows anything. Every setting is the default.

The **oracle** (`lab/bench/src/bursts/oracle.rs`) builds a real schedule, on the caller's cores, its link and the leaves' cores, and never splits a handler.
A lower bound would have been shorter, but would demand bursts that nobody can serve. It knows every cost, fills every send and needs no grants.
Charging it a send for each message would have been kinder to us, but then 4,000 small reads would not count as possible.
In simulation it pays the simulated costs, and no core stalls. On real cores it pays what small bursts of empty calls have just cost there.

## The scores

Rounds with a hole, by the share of the timeout that the oracle needs. The simulated ones are of 1,000 seeds, and the real ones of 100, on a virtual machine of 32 CPUs.

| | up to 35% | to 50% | to 65% | to 70% | all |
|---|---|---|---|---|---|
| simulated, `2b30903`'s loop | 11 of 678 | 65 of 366 | 143 of 375 | 1,015 of 1,581 | **41%** |
| simulated, with cutoffs, credit and pages | 10 | 28 | 87 | 738 | 29% |
| and the first three changes below | 7 | 13 | 54 | 500 | 19% |
| and the fourth | 8 | 12 | 39 | 374 | 14% |
| and the rest | 6 | 7 | 37 | 339 | **13%** |
| real, `2b30903`'s loop | 3 of 51 | 13 of 39 | 17 of 30 | 156 of 180 | **63%** |
| real, with the first four | 3 of 54 | 4 of 30 | 11 of 36 | 104 of 177 | **41%** |

The four first bursts are whole in simulation. On real cores the fetch and the 4,000 reads still have holes.
The real score is noisy: the costs differ from run to run, and two earlier versions of these changes scored 39% and 52%.

## What we changed

1. **The send queue released one message for each send.** Thousands of granted requests of 2 KB then cost a send each, the caller fell behind, and their leases ran out.
   It now releases all that the link has room for.
2. **An eighth of the timeout was always kept for a refusal.** That left 25% between the oracle and a hole, and not 43%. The margin is for queues, so it now grows with the load.
3. **Grants were paced by the mean cost on every path.** After a few long runs of a method, its short ones were granted one at a time. Pacing is for long round trips, and now applies only there.
4. **Each answer of a burst had a send of its own,** which is a sixth of a core for handlers of 50 µs. The answer to a request that is late anyway now waits a twentieth as long for others.

They cost nothing that we could measure elsewhere. These are single simulated runs, and `steady` at this load differs more than this from seed to seed.

| | before | after |
|---|---|---|
| `swamped`, one server: pages' worth in time | 1,364 | 1,417 |
| the same at `--scale 1.5` | 1,443 | 1,478 |
| `steady`, one server, `--scale 1.35`: calls in time | 99.86% | 99.90% |
| `herd`, 100 servers | 99.978% | 99.973% |

`examples/lanternway` no longer raises `core_wait_max`. In ten runs, none of its 100 pages had a hole.

5. **Large responses overflowed the caller's port, and probes and hedges then asked for all of them again.** One burst lost 129,000 packets. A first grant is now at most 16 KiB, so the rest is paced.
6. **A server's calls use all its lanes:** see [pages](pages.md#a-page-on-a-small-cluster).

| 800 seeds | rounds with a hole | packets dropped at ports |
|---|---|---|
| before the fifth | 13.2% | 787,000 |
| a response's excess over its mean is booked when it starts to come | 12.8% | 548,000 |
| hedges book their responses | 13.1% | 504,000 |
| a probe draws only a response's start | 13.1% | 264,000 |
| those three, with lost bytes booked and a small first grant for hedges | 12.3% | 49,000 |
| **a first grant of at most 16 KB**, which is one rule and not five | 11.8% | 189,000 |

It has a price on `peak`. For one simulated seed of eight, whole pages on a slice fell from 98.7 to 91.6%, in a comparison that had other changes in it too. We put that down to a hot value of just over 16 KB,
whose responses have begun and so can no longer be turned down. The second round removed it.

## What failed

These are of 400 seeds, on a slightly earlier loop. A point is 1% of the rounds.

| | gain | why it is not shipped |
|---|---|---|
| Large responses reserve their first grant in the caller's port, or else get one packet | 1.4 points | A response that has begun cannot wait long for its server's link, so large reads delayed small ones |
| No refusal on a prediction, outside an overload | 1 point | What a burst has beyond its deadline would no longer be refused at once |
| A prediction is believed in proportion to the load | 1 point | The same, and some of those calls then ended as timeouts |
| A read moves only for a wait beyond all its caller's own requests at that server | 0.2 to 1.2 points | `overload` had 2,204 timeouts, and not 93 |
| Replicas are chosen without regard to load | 2 points | Not tried further, since a large fleet needs that steering |
| No probes while the server says anything | lost 3 points | |
| No calls are held for the caller's port | lost 2 points | |
| Leases four times as long; no message ever counts as late for the link | none | |

We had guessed that a few mechanisms would account for nearly all. After the first two, no single change gained more than about three points.

## The second round

Guessing from counters had stopped paying, so we printed each host's cores and frames for every 2 ms of a dozen failing bursts. Each row below is a mechanism that those showed.
The figures are of 600 seeds, and the changes were tried in different orders, so the gains are rough.

| what we saw | the change | gain, in points |
|---|---|---|
| Sixteen slow calls taught a cost, and 5,000 quick ones were then refused at once | An idle host refuses on a forecast only if it still holds with an eighth of the timeout left. With a quarter left, the gain is half as much, and with a half there is none. | 1.8, and most of the calls lost |
| A caller of one core made 150 sends in 2 ms with a call or two in each, fell behind with its socket, and lost 70% of the burst | A caller that finds its socket full makes one send for each read, and not eight | 1 |
| A server sent each answer of 35 µs alone | An answer waits for its caller's others for as long as it has itself waited, up to 250 µs | 0.8 |
| Equal replicas were dealt unequal shares | Two errors in the load. A queue that the last sample had found was counted as if it stood at the *end* of the gap since, so an idle server greeted each burst with a load of 0.22. And a reply gave the load that its own burst had made. | 2.5 |
| A quarter to two fifths of a burst moved to another replica and back | A request says how many siblings it has there, and their time is no reason to move | 0.3 |
| Slow handlers' large responses overflowed the port together | They reserve their room. One that needs a second grant sends only its size. The cap of 16 KiB is gone. | 0.4, and port drops fell about tenfold |
| One core of two idled | The simulator's fault: it counted a look at a lane as work, and the real core does not | 0.6 |

These were tried and are not shipped.

| | gain | why not |
|---|---|---|
| The queue for a deferred request grows with its age | 1 | Prompt calls no longer passed deferred ones, and a stall made more calls late |
| Grants fill the queue to 750 µs once nothing new has come for 1 ms | 0.5 | On real cores `narrow` had 4 calls in 10,000 admitted and then sent back, where the SLO allows 1 |
| Steering by the square of the load | 1.6 | It hid the two errors above, and a loaded server kept twice as many calls |
| Deferred requests may use all of the link | 0.3 | An incast's own service fell from 98.7 to 94%, and `steady` at 2,700 held for 4 seeds of 6 |
| One reservation for all methods | none | A hot key used it up, and another service's p99.9 went from 1.5 to 3.9 ms |
| Calls are held while grants fill the link | lost 2 | |
| No refusal on a forecast at all, on an idle host | 1 | All of a hopeless burst was refused in its last moment, and one test in 300 saw only timeouts |

We had meant to build a window of calls for each service at the caller. The timelines showed that the cost was in small sends and not in sending twice, so we did not.

## What is left

- **Long handlers beside a service that needs the link.** While every core of a leaf is in a handler of milliseconds, nobody grants, and the link idles. The oracle knows the costs, and starts the link first.
  Most bursts that still fail are of this kind, and all but a tenth of them are within 5% of the line. None of 1,044 simulated rounds that need under half of the timeout has a hole, and 1 of 78 real ones had.
- **The first round knows no cost and no size,** and it fails more often than later ones.
- **A deferred request crosses the link twice,** and draws probes and grants, for none of which the oracle pays.

No scheduler that must learn costs as it goes can match one that knows them, so we doubt that the aim can be met exactly at 70%.
