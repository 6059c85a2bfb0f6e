# Who is granted first

## The problem

This is the project's idea: grant by how soon the destination's workers can run a request, not by its size.
`contended` is the test. One service floods with small, costly requests, while its neighbours' large, cheap
ones need the link.

## One order across many lanes

- *One line for the host, under a lock.* Not built. Every grant would pass through it, and a core that
  stalled there would stop them all.
- *A line for each lane.* Chosen. While the link has room the order does not matter, and lanes share
  nothing. When it is full, each posts its best rank, and leaves room for better ones. A bid that is not
  renewed within 200 µs is ignored.

## What the rank is

The first rank was the announcement's time plus the service's start behind the work *already granted*. But
just-in-time grants keep that small for every service, so the order was nearly first come, first served, and
a neighbour waited behind a whole incast. The rank now uses the start behind all that the service has
*announced*. The timing still uses the first figure.

With that, and with more room for a service to save up its share of a core, `incast` × 0.7 went from 99.0,
98.1 and 98.8% for the worst neighbour to 99.69, 99.85 and 99.82%. Those are separate sets of runs.

## The policies side by side

`contended` on a slice, three runs of 3 s in turn, at `e755fef`. The host was taking about 4, 1 and under 1%
of the cores away, so read across a run, not down from an ideal.

| | the worst neighbour within 2 ms | the flooder's own calls |
|---|---|---|
| `cpu` | 75.4, 90.7, 99.65% | 34, 45, 59% |
| `size-early` | 30.1, 88.4, 91.4% | 13, 42, 49% |
| `size` | 3.9, 55.7, 75.0% | 2, 27, 42% |
| `none` | 42.0, 48.1, 51.9% | 25, 29, 32% |
| `cpu` with `--cores fixed` | 19.9, 6.6, 0.6% | 22, 31, 33% |

`cpu` is first in every run. Early refusal gives most of the gain over `size`, as we expected, and the
ranking adds its own here too, which we did not. We think that fixed pools fail because a cache's own two or
three cores must also read the flood.

## Where it stands

That missed the targets of 99.9% for the neighbours and 60% for the flooder. Since then a call costs less, and a lane
tells a flood from a queue that will pass: in a flood it refuses at 0.6 ms and says to stay away, and otherwise it holds
for 1.3 ms and lets services take turns. We did not measure those apart. Runs of 3 s on a calm host:

| | the worst neighbour within 2 ms | the flooder's own calls |
|---|---|---|
| `cpu`, three runs at different commits | 99.997, 100, 99.998% | 65, 69, 67% |
| `size`, one run | 82.4% | 61% |
| `cpu`, simulated | 100% | 68% |

Under `size` the caches are unhurt. It is the two neighbours with large requests that lose, as the idea predicts.

The timing matters without a flood too. Granting 200 µs earlier cost `hot-cpu` its SLO; see [herding](herding.md).

What is left: a slice's builders each call the flooded service once in 10 ms, so none can stop in time, and the server
pays a receive and a send for each of about 27,000 refusals a second.

## Does the idea pay?

Slices of an AMD EPYC guest, 2 s each, with the variants in turn and a new seed for each of three rounds, at `705f7f7` and `c7b37f1`. Three more rounds are left out,
because the hypervisor took up to a third of the cores in them. It took about 1% in the second round of `peak`, and under 0.8% in the rest.

| % within 2 ms | `peak` × 0.7, all calls | `hot-cpu` × 0.95, all calls | `contended`, worst neighbour | `incast` × 0.6, worst neighbour |
|---|---|---|---|---|
| **`cpu`, shipped** | 99.98, 86.7, 99.49 | **99.99, 99.95, 99.99** | **99.995, 99.92, 99.995** | 99.93, 99.92, 99.95 |
| `size-early` | 99.99, 99.94, 99.88 | 99.36, 99.28, 99.67 | 99.62, 99.53, 99.43 | 99.69, 99.56, 99.77 |
| `size` | 97.4, 99.95, 99.82 | 99.42, 99.29, 99.49 | 82.4, 82.1, 82.7 | 99.35, 99.43, 99.41 |
| `none` | 99.99, 96.8, 99.88 | 99.96, 99.83, 99.81 | 67.4, 66.8, 66.3 | 92.0, 93.7, 94.2, with drops |
| `cpu`, `--cores fixed` | 99.97, 95.1, 99.26 | 91.6, 92.2, 91.3 | 95.9, 97.6, 98.6 | 99.99, 99.99, 99.99 |
| `cpu`, `--no-hedging` | 99.99, 99.86, 99.77 | 99.99, 99.98, 99.99 | 99.95, 99.96, 99.99 | 99.82, 99.91, 99.93 |

It pays where cores are short. On `hot-cpu` only `cpu` held the SLO, in all three rounds, and on `contended` only it protected the neighbours. Where it does not win:

- **On `peak` it gains nothing, and these runs cannot show that it loses nothing.** It was behind `size-early` in all three. That column is mostly
  [hot keys and pauses](outgoing-link.md): the last row has the same grants, and is as far from the first as any. `none` has the lowest median, 59 to 77 µs against 80 to 109, since it spares a round trip.
- **In an incast the target pays.** 96.9% of its own calls were in time under `cpu`, and 98.8% under `size`. And fixed pools shield its neighbours a little better than lent cores.

**Hedging** changes little on a slice, whose hedges reach the same server. Through `faults` × 0.5 on a cluster of 8 it cost a little: 98.4, 98.6 and 99.1% with it, and 98.5, 99.0 and 99.2%
without. One page loads all of so small a cluster, and a hedge adds to that. It stays on, because nothing else gets a read past a lane that is stuck, or off a dead server before its deadline.
