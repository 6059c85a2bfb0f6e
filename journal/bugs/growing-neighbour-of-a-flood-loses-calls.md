# A flood's neighbour that grows loses calls

This is open.

**How it showed.** In simulation, a service goes from 10% to 20% of its host while another there is flooded. It loses its calls in 96% of the pages that call both.

**Cause.** Growth of over 15% in a neighbour is taken for a surge of whole pages, which are then shed whole, however little of the host the neighbour uses.

**Fix.** We applied that cutoff only to a neighbour that is over its share of the cores. That passed the test, and we took it out again, since it made a worse bug.
A host cannot tell such a neighbour from a surge, so in a surge it served the calls of pages that had a hole, and had no cores for the rest. On four real servers of two cores under `steady`, in three runs of 5 s each:

| the workload's rate times | pages whole, without it | with it | calls that timed out, without it | with it |
|---|---|---|---|---|
| 1.5 | 27 to 34% | 14 to 15% | up to 0.2% | 0.3 to 0.4% |
| 2.25 | 15 to 22% | 9% | 0.1 to 0.3% | 0.8 to 1.0% |

The same befalls a neighbour that was [overloaded itself on a host that has known no calm](host-that-starts-into-a-surge-collapses.md).

Not tried: holding the neighbour's growth against that of the calls which the flooded service is offered. In a surge the two grow together.

**Test.** `a_flood_sheds_no_call_of_a_neighbour_that_grows_within_its_share`.
