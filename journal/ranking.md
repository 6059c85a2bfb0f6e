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

## What is missed

The targets are 99.9% for the neighbours and 60% for the flooder, and the best run has 99.65 and 59%. In a
surge the server refuses about 200,000 announcements a second, each a receive and a send: nearly three cores. A busy
page builder would hear of the overload within a millisecond, but a slice's builders each call that service
once in 10 ms, so none can stop in time. The builders' own cores are nearly full in a surge too.
