# A flood's neighbour that grew lost calls

The rule that this page describes is gone. In [the one controller](../one-controller.md) a neighbour is held back only at its fair share, and the marked test passes.

**How it showed.** In simulation, a service goes from 10% to 20% of its host while another there is flooded. It lost its calls in 96% of the pages that call both.

**Who found it.** The review of `98c567c`.

**Cause.** Growth of over 15% in a neighbour was taken for a surge of whole pages, which are then shed whole, however little of the host the neighbour uses.

**Fix.** A surge multiplies every service's calls alike, and a flood does not. So a neighbour is not held back while the overloaded services' calls have grown twice as much as its own.
What is offered is counted in the top eighth of the ranks. All calls would not do, since most are shed before the host sees them, some of them for other hosts' cutoffs.

We first applied the cutoff only to a neighbour that is over its share of the cores. That passed the test, and we took it out again, since it made a worse bug.
By its use alone a host cannot tell such a neighbour from a surge, so in a surge it served the calls of pages that had a hole, and had no cores for the rest. On four real servers of two cores under `steady`, in three runs of 5 s each:

| the workload's rate times | pages whole, without it | with it | calls that timed out, without it | with it |
|---|---|---|---|---|
| 1.5 | 27 to 34% | 14 to 15% | up to 0.2% | 0.3 to 0.4% |
| 2.25 | 15 to 22% | 9% | 0.1 to 0.3% | 0.8 to 1.0% |

**Test.** `a_flood_sheds_no_call_of_a_neighbour_that_grows_within_its_share`, `a_neighbour_that_doubles_is_held_back_only_while_the_overloaded_service_has_grown_alike`, and
`a_neighbour_that_has_grown_into_an_overload_of_its_own_is_held_back_until_there_is_calm`. On four simulated servers of two cores under `steady`, one ranking service's calls were multiplied by 20 and then the other's by 4.
The caches had 86% of their calls in time, and now have all. The one that grew had 72%, and now has 93%.

**Cost.** One call in eight adds to a counter that all cores share. A surge that comes during a flood counts as a part of it: with one service at 6 times its calls and then 2.5 times the pages,
19% more calls were in time, but 106 pages a second were whole where 160 had been. Plain surges are [as they were](../collapse.md#after-three-more-fixes). None of this was measured on real cores.

The rule of 15% still holds where the counts cannot tell: on a host that has [known no calm](host-that-starts-into-a-surge-collapses.md), for a neighbour that has been overloaded itself,
beside a service that is overloaded by slower calls and not by more, and beside a flood of under about 2,000 calls a second.

## What was left open

The promise is that a flood sheds no call of a neighbour's, and where the rule of 15% holds it is not kept. A review of the limits that the promises had gained found that no test was marked for that.
A neighbour goes from 10% to 20% of its host, beside a service whose calls have become slower, or have tripled. It loses its calls in 99.6% of the pages that call both.
The one other rule that was tried is above, and halved the whole pages of a surge.

`a_neighbour_that_doubles_within_its_share_loses_no_call_however_the_other_is_overloaded` is expected to fail. It asks the opposite of what `a_neighbour_that_doubles_is_held_back_only_*` asks of a surge, so a fix needs a sign that tells the two apart.
