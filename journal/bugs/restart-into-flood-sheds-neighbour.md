# A host that restarted during a flood shed the flood's neighbour

**How it showed.** In simulation, a neighbour lost no call to a flood until the host restarted, and then 99.6% of the pages that call both, for good.

**Who found it.** The review of `98c567c`.

**Cause.** A service's usual use began at zero, and was learned only in calm. So any use at all counted as growth.

**Fix.** A host that has known no calm takes its first samples for the usual use.

**Test.** `a_flood_sheds_no_call_of_a_neighbour_on_a_host_that_has_restarted`.

**Cost.** A host that starts into a surge of whole pages takes it for a flood, until a second service is overloaded. Without that way out [it collapsed](host-that-starts-into-a-surge-collapses.md).
