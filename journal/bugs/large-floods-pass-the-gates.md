# A flood of large writes passed the gates

**How it showed.** Four servers shared two CPUs, and connections set values of 500 KB through two gateways. With 16 connections 15% timed out, and with more there were [elections](heartbeats-wait-behind-large-writes.md).

**Who found it.** The author, while measuring [floods on shared CPUs](flood-on-shared-cpus-times-out.md).

**Cause.** A gate could close no further than one place. Such a write takes about 20 ms of the servers' CPUs, so eight gates with one each are already too many.
The usher gave no turns, since it counts a write's time from its last byte. A gate did rest after a silence, but the next save ended that.
Meanwhile the engine sent back more than two writes for each that was saved, and each of those crossed the link again.

**Fix.** In part. Once a large attempt has failed at a gate of one place, the gate [leaves a gap between them](../../docs/control.md#concurrency-limits-for-writes), which failures widen and saves narrow. Small writes have lines of their own, and pass.

These are steps of 1.5 or 2 s on real processes. They had a first form of the fix, in which a gap did not fade while unused, a long one narrowed more slowly, and failures that came together each counted.

| Servers' CPUs | Connections | Saved a second, before | After | Timeouts before | After | Steps with elections, before | After |
|---|---|---|---|---|---|---|---|
| 2 | 16 | 31 to 67 | 59 to 85 | 12 to 20% | 0.3 to 4.8% | 1 of 5 | 0 of 3 |
| 2 | 64 | 15 to 38 | 29 to 71 | 2.8 to 5.2% | 0.1 to 0.6% | 3 of 9 | 0 of 5 |
| 4 | 64 | 131; 139 | 128 | 5.8%; 7.5% | 7.7% | 0 of 2 | 0 of 1 |

So it did nothing in the one step with four CPUs. That was not traced; the gates there may never have closed to one place.

With the final form, three runs of `a_flood_of_large_values_on_two_cpus_has_few_timeouts_and_no_election` had no election, and 0.5 to 0.6% of timeouts.
In simulation, with 4, 8 and 16 callers, 0.7, 1.2 and 2.4% time out, where 2.2, 6.1 and 8.5% did. The promise is 0.4%, so [that part is still open](flood-on-shared-cpus-times-out.md).
Widening the gap after slow saves too gave fewer timeouts in simulation, but not on real hosts, and it would close the gate on a server that is only slow.
Having the cores take large writes into the engine ended its refusals, and made the campaigns several times as many.

**Test.** `callers_space_out_a_flood_of_large_writes_until_it_is_over`, `small_writes_pass_the_large_ones_that_their_gate_spaces_out`.

**Cost.** More are `Busy`, in place of the timeouts. A gap outlasts its flood by a few writes: in the first form, two connections saved 53 a second just after one, against 75.
With four connections, just past capacity, 30 to 91 were saved a second, against 66 to 91.

A tester found that it also deepens [an open bug](gates-close-on-servers-that-wait-for-cpus.md). With eight busy loops on the servers' four CPUs, a light load of 60 KB values had 1,032 and 1,249 saved in 22 s, against 1,938 and 1,959.
Its timeouts fell from about 215 to 75. With twelve loops it saved almost none for six seconds. On a calmer machine the two builds were equal. The fix stays, since a flood's elections cost every caller.
