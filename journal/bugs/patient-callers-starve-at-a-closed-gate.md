# Patient callers starved at a closed gate

**How it showed.** [Gates](../../docs/control.md#concurrency-limits-for-writes) brought it. With ten threads for each CPU, `a_large_busy_shard_catches_up` and `servers_die_and_freeze_in_a_flood_of_writes` gave up:
writers with a timeout of a second had a few writes saved in each. On a simulated clock, with servers that wait 25 ms for a CPU, 107 of 2,917 were saved.

**Who found it.** Two tests that were already there, on a crowded machine.

**Cause.** An attempt was given up after 112 ms at most, and after 12 once its server had been silent. Each such silence halved the window, down to a rest of 250 ms
between attempts. The rests then kept the server silent, so no attempt was ever given the time to succeed.

**Fix.** It has two parts, and neither touches the default timeouts.

- At a window of 32 or less, an attempt is given a third of what its writer has left beyond 75 ms, up to 300 ms and to 16 times an attempt's mean, unless its server is away.
- A caller with a timeout of a second keeps 32 places while its writes are saved and wait under 100 ms in queues, and four otherwise. Refusals by cores that had waited for a CPU closed the gate too.

Keeping places without the first part let a hundred patient callers bring the collapse back, and keeping them whatever the queues let 300 do so.

**Test.** `a_patient_caller_is_served_whole_by_servers_that_wait_long_for_cpus`. `a_flood_from_patient_callers_is_refused_and_the_rest_is_saved` guards against the collapse. `a_patient_caller_gets_past_a_dead_server_within_200_ms` fails without the bound by the mean. The second part shows only in the two fault tests.

**Cost.** Patient callers [got past a dead server late](patient-callers-fail-over-late-on-slow-disks.md) if its writes were slow. The fix of that changed the first part, and [the places that a server lets its callers keep](gates-close-on-servers-that-wait-for-cpus.md) have replaced the second.
In the simulated flood of 300 patient callers, 0.7% of writes time out where 0.4% did, and 39,000 a second are saved where 29,000 were.
