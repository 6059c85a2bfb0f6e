# An attached caller kept drawing eight dead replicas

**How it showed.** With 21 of 24 replicas killed, 39 to 80 of 200 reads still failed 5 s later. A linked caller failed none.

**Who found it.** A model that tested the connectors of `0be6ce6b`.

**Cause.** A pool passes over silent replicas, and only the host heard the silence.

**Fix.** With the end of each call that had eight replicas, the host says which are silent. A service asks for that behind its `Hello`, where an older host does not look, so the version for attaching stays, and either can be upgraded first. The fix needs both.
A new version would have made each host's upgrade refuse all its services. To guess from outcomes would need a failed call for each dead replica, and a response does not say who gave it.

**Test.** `a_pool_passes_over_the_replicas_that_the_host_has_found_silent`.

**Cost.** An allocation at each end for such a call, while a replica is silent.
