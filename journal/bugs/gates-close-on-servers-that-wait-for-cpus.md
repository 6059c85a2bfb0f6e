# Gates refused a light load on servers that wait for CPUs

**How it showed.** The gates that ended [the collapse](write-flood-collapses.md) brought it. Four servers of two cores each shared two CPUs, with 40 shards.
Connections sent pipelines of 32 small writes, and rested for 0.1 s after a failure. These are the writes saved in a second, in one run of each:

| Connections | 4 | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|---|
| `98c567c` | 3,188 | 3,954 | 4,570 | 2,970 | 72 | 3 |
| With gates | 337 | 1,353 | 2,424 | 4,199 | 4,387 | 3,246 |

At four connections 66% were `Busy`, where 0.2% had been, and under 1% timed out either way.

**Cause.** On such servers an attempt takes 7 to 10 ms of its 22 at any load, and more than one in 1,000 gets no answer. So the gate grew cautious, aimed at 4.4 ms,
which no window can reach, and closed to about three places. A caller cannot tell servers that are slow from servers that many other callers are flooding.

**Fix.** It has two parts.

- [The server says how many places may be kept](../../docs/control.md#gates). It fits its attempts' times to the number that are open, so it knows whether fewer would be quicker.
  A fixed 20 places for each server raised the rates as much, but up to 4% timed out when the machine was slowest. A gate with too many silences gives the places up in a flood.
- A pipeline's first write to a shard left alone, and the others waited a whole attempt for it, after which they were refused for want of time. Where attempts are slow, they now wait up to a millisecond and go together.

**Test.** `a_light_load_on_servers_that_wait_for_cpus_is_saved_as_well_as_without_gates`, `a_pipeline_to_a_slow_shard_is_saved_whole`, `few_writes_time_out_in_a_flood_of_servers_that_wait_for_cpus`.

**Cost.** Where an attempt takes over an eighth of its timeout, a write takes up to a millisecond longer. Such servers still [refuse some writes short of capacity, and more time out than before](flood-on-shared-cpus-times-out.md).
With the fixed 20 places, four connections saved 4,200 to 7,200 a second in four runs, with under 1% `Busy`. Between those runs `98c567c` saved 7,400, and the gates without the second part about 1,100.
The final form was measured mostly while other programs used the same CPUs. It then saved 550 to 890, against 440 to 620 before.
