# Gates refuse a light load on servers that wait for CPUs

**How it showed.** The gates that ended [the collapse](write-flood-collapses.md) brought it. Four servers of two cores each shared two CPUs, with 40 shards.
Connections sent pipelines of 32 small writes, and rested for 0.1 s after a failure. These are the writes saved in a second, in one run of each:

| Connections | 4 | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|---|
| `98c567c` | 3,188 | 3,954 | 4,570 | 2,970 | 72 | 3 |
| With gates | 337 | 1,353 | 2,424 | 4,199 | 4,387 | 3,246 |

At four connections 66% were `Busy`, where 0.2% had been, and under 1% timed out either way.

**Cause.** On such servers an attempt takes 7 to 10 ms of its 22 at any load, and more than one in 1,000 gets no answer. So the gate grows cautious, aims at 4.4 ms,
which no window can reach, and closes to about three places. A caller cannot tell servers that are slow from servers that many other callers are flooding.

**Fix.** Open. A larger allowance for small windows did not help. Keeping 32 places while writes are saved within three quarters of their timeout left 16% `Busy` at four
connections, but 7% timed out at 16 to 64. Not tried: a server that says in its answers how many calls wait for its cores.

Until then, give each core of a server a CPU of its own.

**Test.** `a_light_load_on_servers_that_wait_for_cpus_is_saved_as_well_as_without_gates`.
