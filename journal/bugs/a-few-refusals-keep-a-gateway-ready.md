# A few refusals keep a gateway ready that can read nothing

**How it showed.** All data folders were put back from older copies while a gateway kept running. Its reads failed, as they should, but on starved CPUs it had not logged why after 15 s. That happened in 12 runs of 20 on `78e0a44b`, and in about 4 of 10 on `0d5881fc`. With a scheduling group of its own, it happened in none of 8. In the three runs that were watched for longer, the warning came some seconds later.

**Who found it.** A model that ran the operator's cases at a load of 70 to 235.

**Cause.** This is read from the code, and was not traced in those runs. The warning and `/ready` wait for 21 probes in a row to fail. A probe that is refused as an overload counts as an answer, so that an overload does not take every gateway out of its load balancer. Servers that wait for CPUs [refuse some reads at any load](gates-close-on-servers-that-wait-for-cpus.md), and one such refusal starts the count again.

**Fix.** It is open, and nothing has been tried. A fix must tell a few refusals among other failures from a real overload, in which probes time out too.

**Test.** The marked `a_few_refusals_do_not_hide_that_no_read_is_served` shows that mechanism on a mock store.
