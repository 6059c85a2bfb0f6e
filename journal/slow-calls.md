# Slow calls: wait at several replicas, and in order

Pages of sixteen 3 ms calls at 60% load took twice as long on two replicas as on tonic with round robin. Pinned cores, small requests and a longer limit did not help.
The aim was to be within a tenth of an ideal scheduler from 50 µs to 100 ms a call, and to have half of round robin's p99 with a slow replica or uneven costs.

**That is met for pages of like calls on like replicas from 10 ms, and from 200 µs when they come at even gaps. It is also met with a slow replica, from 200 µs, unless that is ten times slower. It is missed below that when pages come at random, narrowly at 3 ms, and for uneven costs, where not even the ideal has half.**

## The measure

[`streams`](../docs/simulator.md#streams-of-pages) gives the same pages to the simulated hosts and to three queueing models. Cells here are a page's p50 and p99 as multiples of the ideal's, for seed 0. Unless a row says otherwise, one caller sends pages of 16 calls at random times to four replicas of one core, at 60% load.

It showed the reported case at once, as 2.20 and 2.48. It also showed that this was the mild end: single calls of 100 ms took 23 times as long as they could.

One flaw was ours. At first the callers took turns, which made their round robins one perfect round robin. They are now drawn at random, so figures of the next two sections differ a little from the last.

## The causes

Each suspect was switched off alone.

| switched off | 200 µs | 3 ms | 10 ms | single calls of 10 ms |
|---|---|---|---|---|
| nothing | 2.44, 3.49 | 3.36, 4.67 | 2.58, 2.49 | 3.03, 11.4 |
| weights by load | 1.40, 3.18 | 1.28, 1.46 | 1.46, 1.59 | 3.13, 7.69 |
| taking a server for silent | 2.18, 3.52 | 2.92, 3.31 | 2.74, 3.69 | 1.57, 3.58 |
| redirects | 2.15, 2.90 | 4.47, 3.95 | 2.04, 2.13 | 2.26, 5.26 |
| hedges | 2.66, 4.10 | 3.14, 3.96 | 2.75, 2.71 | 1.53, 4.38 |
| all four | 1.11, 2.53 | 1.16, 1.22 | 1.06, 1.11 | 1.45, 3.52 |

1. **The weights herd.** A replica's chance is `(1 − load)^8`, and any page of long calls makes a queue. So one replica got most of a page, and another most of the next.
2. **A busy server passes for a dead one.** With all its cores in handlers it cannot speak. The caller probed after 700 µs, and learns nothing from a response that it has probed for, so its timeout never grew.

Switching all four off is no cure: beside a replica that is three times slower, 408 of 700 pages then had holes. Traces of the handlers' starts showed four more causes, in the server.

3. **A core idled for a round trip before most deferred calls.** The queue that a grant may land on is 250 µs, which is less than one call. And a lane that had found nothing due would not look again for 20 µs, by when its core was in the next handler.
4. **New calls passed deferred ones.** That keeps most short calls within 2 ms. With long ones it only makes old pages very late.
5. **Lanes took no turns.** The eldest request had a bound of 250 µs and the others 125, and one long call jumps both. So a host of eight cores shared them among all its pages.
6. **The forecast kept free cores idle.** It divided claimed time by the method's present mean. Seven calls that were claimed at 11 ms look like eight once the mean is 9.6.

Shedding played no part. Hedges that ran twice played little: at 3 ms there were 1.001 runs for a call.

## The choice

| option | why not, or why |
|---|---|
| Deal evenly, and stop there | It collapses beside a slow replica, as above. |
| The fewest open calls | Each caller sees only its own. In the model, eight callers beside a slow replica have 4.7 times the ideal's p99. Not built. |
| A caller moves its waiting calls to a replica that has answered all of its own | A caller with one call open hears of no such replica, and its calls to different servers are on different lanes. Not built. |
| **Late binding** | A deferred request is already only an announcement, so it can stand in several queues. It needs no state about servers, and works for any number of callers. |

The idea is that of Sparrow's late binding and of tied requests. One replica gets the call as before. Standbys follow only if it does not start at once, so an idle fleet sends none, and they rank just behind a server's own calls of the same page.

The wire gained one frame that old callers skip, and two reserved values that old servers treat harmlessly. An old server sends no `Cost`, so it teaches nobody to use them.

## What each step gained

Each row adds to those above it, except the last two, which were measured by taking the rule out of the final design or putting it in.

| step | the case that shows it | before | after |
|---|---|---|---|
| standbys, even dealing, and a timeout of twice the cost | 3 ms | 3.36, 4.67 | 1.16, 1.17 |
| | single calls of 100 ms | 23.5, 18.3 | 1.00, 1.19 |
| granting the next call as one starts | 500 µs | 2.09, 2.87 | 1.25, 1.48 |
| | 1 ms | 1.47, 1.81 | 1.07, 1.10 |
| lanes publish their eldest, and long calls wait for it | three hosts of 8 cores, 10 ms | 1.38, 1.49 | 1.09, 1.10 |
| new long calls pass no deferred one | the same, 500 µs | 1.51, 1.89 | 1.39, 1.21 |
| | 3 ms at 80% load | 1.26, 1.25 | 1.16, 1.16 |
| long claims are counted as calls | 8 cores, uneven costs of 100 ms | 1.14, 1.10 | 1.01, 0.98 |
| long calls ignore reported loads | one slow replica, 10 ms | 11 holes | none |
| a long read that is refused as `Busy` tries another replica, whatever the load | one replica ten times slower, 3 ms | 65 holes | none |

The rule that new requests yield only to *starving* ones is gone, since yielding to all deferred ones covers it. So is the way that lanes found the eldest by asking. Long reads are no longer redirected or put in batches' tails.

## What failed

- **Standbys that spend credit.** A session that carries only standbys gets few answers to earn it back, so a small leak stopped them after some seconds, and a slow replica went from 1.20 to 1.55. They are now bounded by the session's open attempts.
- **Letting the server decide alone not to redirect.** A replica that was slow enough to be long, beside others that were not, then had neither redirects nor standbys, and pages had holes. The caller now says which it uses.
- **A lease as before.** It ran out while the granted bytes lay behind a handler, for three calls in four at 1 ms. Adding the method's cost to every lease then cost a sixth of the answers under heavy loss, 5,939 against 7,035, since a lost grant idled the core for longer. Adding only the work ahead gives 6,939.
- **Waiting for the eldest lane at each grant** would have let one stalled lane pace the host. Waiting once for each eldest rank lost the order again (1.16, 1.29), since a page's calls share a rank. The wait now starts afresh whenever that lane grants.
- **Granting ahead closed the gap through which critical calls passed.** An existing test caught it. They now rank ahead of the other deferred long calls.
- **Keeping short calls in order too.** On one core it took the p99 of 50 µs calls from 3.59 to 1.53. But on `hot-cpu` one service fell from 97.3% in time to 87.9% with one seed, and from 98.3 to 94.1% with another.
- **Gentler weights,** `(1 − load) / (1 + 7 × load)`. Eight callers' pages of 200 µs calls went from 2.18 to 1.52 at the median. On `herd`, pages whole within 5 ms went from 99.73 to 99.67%, over eight seeds. That may be noise, but the large fleet comes first.
- **Standbys from 150 µs** took 200 µs calls from 1.57 to 1.20. That is about the mean cost of the rankers in `steady`, whose builders have no sends to spare, so the line is at 250.
- **No gain:** standbys at silent replicas, and timeouts of four or eight times the cost. Standbys after 30 µs gained single calls of 500 µs a tenth, and cost pages beside a slow replica a third.

## Where it stands

[The results](../docs/results.md#long-calls) have the table, and [a known issue](bugs/short-calls-trail-an-ideal-scheduler.md) the rest. With 1.5 times the load that the replicas can serve, 873 of 1,750 pages of 3 ms calls have holes, against 1,104 before and 583 at best.

**On real processes** there is so far one run of each case, of a development build, on 32 CPUs with a load average of over 80. It shows that the mechanism works through the public API, and says little of its speed. Cells are a page's p50 and p99 in ms, and the pages of 200 that had holes.

    cargo run --release -p oncue-bench --example real_streams -- 3000 4 3

| | dealt out by hand | as replicas |
|---|---|---|
| 3 ms, two replicas | 65, 94, 34 | 34, 94, 3 |
| 10 ms, four | 57, 320, 6 | 45, 63, 0 |
| 3 ms, four, of which one is three times slower | 73, 86, 108 | 19, 31, 0 |

**Cost.** A waiting call of 3 ms with three other replicas takes 6.4 sends in all, against 3.4, and 76 µs of transport against 41.

The other workloads were simulated on 4 to 24 servers, with six seeds each, and twenty for `incast`. Cells are the calls within 2 ms and the pages whole within 5 ms, in %. No handler started over 1 ms late.

| | before | after |
|---|---|---|
| `peak` | 99.972, 100 | 99.966, 100 |
| `herd` | 99.936, 99.74 | 99.936, 99.72 |
| `incast` | 99.991, 100 | 99.989, 100 |
| `contended` | 88.68, 66.7 | 88.77, 67.4 |
| `hot-cpu` | 98.64, 93.2 | 98.64, 93.3 |
| `overload` | 58.31, 38.0 | 58.17, 38.2 |
| `slow` | 98.61, 62.2 | 98.61, 62.4 |
| `slow` at 2.5 times its rate | 98.37, **18.3** | 98.35, **12.2** |

Only the last differs by more than its seeds do. In that overload fewer pages of long calls are quick, since fewer pass the others, and 6% fewer calls are refused. Of 1,200 rounds of lone bursts, 70 had holes both before and after.
