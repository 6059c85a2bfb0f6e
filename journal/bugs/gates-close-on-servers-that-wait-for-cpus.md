# Gates refuse a light load on servers that wait for CPUs

**How it showed.** The gates that ended [the collapse](write-flood-collapses.md) brought it. Four servers of two cores each shared two CPUs, with 40 shards.
Connections sent pipelines of 32 small writes, and rested for 0.1 s after a failure. These are the writes saved in a second, in one run of each:

| Connections | 4 | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|---|
| `98c567c` | 3,188 | 3,954 | 4,570 | 2,970 | 72 | 3 |
| With gates | 337 | 1,353 | 2,424 | 4,199 | 4,387 | 3,246 |

At four connections 66% were `Busy`, where 0.2% had been, and under 1% timed out either way.

**Who found it.** Not recorded.

**Cause.** On such servers an attempt takes 7 to 10 ms of its 22 at any load, and more than one in 1,000 gets no answer. So the gate grew cautious, aimed at 4.4 ms,
which no window can reach, and closed to about three places. A caller cannot tell servers that are slow from servers that many other callers are flooding.

**Fix.** It is still open in part. There have been two changes.

- [The server says how many places may be kept](../../docs/control.md#concurrency-limits-for-writes). It fits its attempts' times to the number that are open, so it knows whether fewer would be quicker.
  A fixed 20 places for each server raised the rates as much, but up to 4% timed out when the machine was slowest. A gate with too many silences gives the places up in a flood.
- A pipeline's first write to a shard left alone, and the others waited a whole attempt for it, after which they were refused for want of time. Where attempts are slow, they now wait up to a millisecond and go together.

**What is left.** With release builds and four connections, `98c567c` saved 2,500 to 7,100 a second and refused under 1%. This saved 700 to 4,700 and refused 1 to 35%, as the machine's speed drifted.
A light load of 60 KB values can have most of its writes refused on such servers.
These were the failures of 23,600 writes, in four of the better steps:

| Refused | Why |
|---|---|
| 1,009 | They waited in vain at a gate. Its server had said to keep about 8 places, and a gateway's pipelines need about 11. |
| 224 | The engine sent them back after 1 ms, and they then lacked the margin. |
| 148 | They waited for their session's last attempt, and then lacked the margin. |
| 28 | Their leader found them late, or they met a follower or a silence. |

Another 60 had no answer in time. The gateway's turns and the transport refused none.
The fit takes a machine that has slowed for one that is loaded, since at a steady rate the number open rises with the time that each takes. Each of these was tried, in alternating steps:

- A gate that refused little, and had met no silence for a second, sent a write that lacked the margin. In four alternating runs of the test on real hosts, that took the refusals from 1,627 of 334,000 writes to 938 of 316,000,
  and the timeouts from 3 to 224, of which 203 were in one run. It did nothing for the first case, so we took it out again.
- Without the fit, four connections saved 1.7 times as much, but 32 saved no more and had four times the timeouts. Giving the places up sooner undid both. With 48 places in place of 24, up to 14% timed out at 32 connections.
- With no gate, no limit for the engine, no turns and no forecast, the best steps saved 3,600 to 4,800, and in slow spells 10 to 14% timed out. So the servers may be slower than they were, too.
  Leaving out the second flush, or sending every frame at once, changed nothing that stood out from the noise.
- [Longer turns, a server's own forecast and the scheduler's settings](flood-on-shared-cpus-times-out.md) did not end it. With four connections, 0.3 to 2.4% were refused in steps that lost under 7% of their time to the hypervisor, and 16 to 49% in those that lost over 20%.

The fit is now gone, and [the margin holds only at a gate that is full or goes unanswered](../one-controller-for-writes.md#second-and-third-designs). The marked test was then run six times beside the build from before, on other CPUs, at a load of about 60.
It refused under 0.05% in three runs, and 1.3, 4.2 and 5.5% in the others, with 0.09 to 0.21% of timeouts. The old build refused 0.4 to 7.2%, had 0.05% of timeouts at most, and made about a fifth more writes. The builds' servers differed too.
At a load of 150 both refused 13 to 46%. Whether writers gather at a busy gate made no difference there.
[Attempts that outlive their first write](../flood-timeouts.md) changed nothing that stood out: in twelve pairs of runs at a load of about 80, 9 to 52% were refused before and 8 to 44% after, and 0.3 to 2.6% timed out in both.
[Threads that yielded](yields-cost-whole-time-slices.md) were a part of why attempts were slow. Without that, the marked test passed in three runs of three on quiet CPUs, against one of three. The audit's lightest step, on two CPUs, still had 5 to 12% refused.
[A later trace](../one-cpu-idles-in-a-flood.md) sorts those refusals. Confining each server to one of the CPUs left under 0.5%.

Reads can fail on such servers too, [since each try waits over 1 ms for a CPU](a-start-takes-its-neighbours-cpus.md#what-is-left).

**Test.** `a_light_load_on_servers_that_wait_for_cpus_is_saved_as_well_as_without_gates`, `a_pipeline_to_a_slow_shard_is_saved_whole`, `few_writes_time_out_in_a_flood_of_servers_that_wait_for_cpus`.
On real hosts, `a_few_pipelines_to_servers_that_share_two_cpus_are_not_refused` still fails at times.

**Cost.** Where an attempt takes over an eighth of its timeout, a write takes up to a millisecond longer. In a flood [more time out than before](flood-on-shared-cpus-times-out.md).
With the fixed 20 places, four connections saved 4,200 to 7,200 a second in four runs, with under 1% `Busy`. Between those runs `98c567c` saved 7,400, and the gates without the second part about 1,100.
The final form was measured mostly while other programs used the same CPUs. It then saved 550 to 890, against 440 to 620 before.
