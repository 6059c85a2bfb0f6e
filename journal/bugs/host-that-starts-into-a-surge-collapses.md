# A host that started into a surge served about half of the pages that it could

**How it showed.** Four real servers of two cores were started straight into `steady` at 1.5 times its rate. In most runs of 5 s, 12 to 23% of the pages were whole, and 0.3 to 1% of the calls timed out.
Before [a flood's neighbour was spared after a restart](restart-into-flood-sheds-neighbour.md), 35 to 51% were whole, by the machine, with timeouts of 0.1% at most. It showed without writes too.

**Who found it.** A comparison on a cluster, to measure [what the fixes cost](../cost-of-the-fixes.md).

**Cause.** That fix has a host that has known no calm take its first samples for each service's usual use. In a surge those are of more than it can serve, so no service ever seemed to have grown.
Pages were then shed whole only while a second service was overloaded. Shedding them ends that overload, and so all the pages with a hole came back at once.

**Fix.** Such a usual use is a guess. A service that is overloaded itself loses it, and takes no pages with a hole until the host's overload has ended. What was learned in calm is never lost.

**Test.** `a_host_that_starts_into_a_surge_goes_on_shedding_whole_pages`. On the real servers, on one machine, in four runs each at 1.5 times the rate:

| the first samples are | pages whole | calls that timed out |
|---|---|---|
| kept | 13, 16, 27 and 27% | up to 0.75% |
| never taken | 26 to 29% | up to 0.03% |
| lost in the service's own overload | 28 to 30% | 0.01% |

On another machine, in turn with the code from before either fix, the medians of four runs were these. What is left of the gap is within the spread of the runs, and was not traced.

| the rate times | pages whole, before | now | calls that timed out, before | now |
|---|---|---|---|---|
| 1 | 57% | 52% | none | 0.01% |
| 1.5 | 37% | 34% | none | 0.01% |
| 2.25 | 21% | 21% | 0.07% | 0.06% |

**Cost.** A host that starts into a flood, and on which the neighbour is then overloaded too, even for a moment, takes the flood for a surge for as long as it lasts.
That neighbour loses the calls of pages that have a hole, as [one that grew did](growing-neighbour-of-a-flood-loses-calls.md). In simulation, stalls of the host of 5 to 300 ms did not bring that about. It was not measured on real cores.
