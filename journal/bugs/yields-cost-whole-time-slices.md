# A thread that yields loses whole time slices

**How it showed.** In audits, calls failed during rotations of the secret and rolling restarts, and a few replies took over 50 ms with no flood. Floods had too many timeouts. All that had been put down to noisy machines.

**Who found it.** The audits showed the failures. We found this cause by tracing the scheduler during them, on eight CPUs that nothing else used, of a busy virtual machine with Linux 7.3.

**Cause.** Four servers shared four CPUs, which were idle for a quarter of the time, and no thread ran for over 1.8 ms at a stretch. Yet in 2 s the servers' and gateways' threads waited 274 times for over 3 ms, and for up to 12.6. In a second trace, over half of the time of the longer waits followed a `sched_yield`.
The kernel charges a whole time slice for each. They came from `parking_lot`'s lock, which yields seven times before it sleeps, and from an idle core that saw work in a queue, though that had mostly just come. An engine's thread that had met its lock taken was thus last in line when it got it. So was a gateway's thread after the locks of the writers and gates.

**Fix.** Those locks are the standard library's, whose waiters spin and then sleep. An idle core looks twice more, and then sleeps for a moment.

| in turns, with the same build otherwise | before | after |
|---|---|---|
| `a_few_pipelines_to_servers_that_share_two_cpus_are_not_refused`, refusals of 58,000 to 76,000 | 16, 616, 557 | 19, 25, 15 |
| The audit's `swamp`, timeouts of 580,000 requests | 2,831 | 1,676; 1,312 |
| Its worst step | 3.0% | 1.4%; 1.0% |
| Six rolling restarts on six CPUs: failed writes of 17,000 probes | 590 | 263; 235 |
| Their replies over 50 ms | 2 | 0; 0 |
| Three rotations on eight CPUs: failed writes of 12,000 probes | 23 | 27 |

The machine's speed drifted by a factor of two between runs, so each row is weak evidence alone. No long wait after a yield was left among the commonest in the trace. Making `sched_yield` do nothing also cut a flood's timeouts, but threads then spun, and ten times as many probes failed in the rotations. `SCHED_BATCH` gained nothing.

**Test.** `a_thread_that_waits_for_another_sleeps_without_yielding`. The idle core has none of its own.

**Cost.** Those locks are no longer fair in the end. The rate of a flood moved by less than it does between runs.

## What is left

**Rotations.** The audit's probes still fail during them, but as often before and between the steps of the secret. Its load is an overload for four servers on four CPUs: they flushed 4,700 times a second, a write took 4 to 7 ms at the median and 17 to 27 at the 99th percentile, and [the gates refused some](gates-close-on-servers-that-wait-for-cpus.md). With 750 writes a second on a tmpfs, six rotations failed none of 92,000 calls, and none took over 8 ms.

**Rolling restarts.** With such a load, 24 restarts failed none of 54,000 calls on five CPUs, and none of 24,000 reads on one. The audit on six CPUs lost 1 read of 7,400 in 48 restarts.
That was refused after 40 ms, 0.19 s after a server had started, while nearly half of the shards saved nothing. In a traced run, all of the seven slowest moments came 0.09 to 0.24 s after a start. The starting server then took 1.5 to 3 of the four CPUs that it shared with the others, to clear huge pages and replay its log.
We take it that a leader had acknowledged a write and then waited for a CPU before it told its followers, so that none could answer that gateway. A later trace [showed another cause](a-start-takes-its-neighbours-cpus.md).

**Yields.** An engine's inbox still yields if a sender is stopped in the middle of a push, as the log's locks do. There were 260 in 10 s of a flood, where one second had had 350.
