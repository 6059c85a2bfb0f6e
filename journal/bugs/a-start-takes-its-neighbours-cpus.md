# A start takes its neighbours' CPUs

**How it showed.** Where servers shared CPUs, one's restart failed reads, and [stopped the writes](writes-stop-while-a-server-catches-up.md) of many shards for up to 225 ms, though each had two sound replicas.

**Who found it.** The audits and the benchmark showed the failures. We traced the scheduler and the failed reads, on four quiet CPUs of a busy virtual machine.

**Cause.** A start loads each replica on a thread of its own, at the usual priority. For 100 to 200 ms those took three of the four CPUs, and the other servers' threads waited 4 to 14 ms at a time. A request that has waited 1 ms is sent back to wait for a grant, and then met the same wait again.

**Fix.** Those threads give way, as the one that writes snapshots does.

Three servers and a builder shared the four CPUs, at a tenth of the rate of `faults`, with seven restarts in 20 s. The runs were made in turns.

| a start loads | longest gap in writes, ms | failed calls of 224,100 |
|---|---|---|
| as before | 225, 217, 201 | 2,812, 2,357, 1,484 |
| at niceness 10, as chosen | 104, 93, 116 | 128, 1,093, 1,070 |
| without huge pages | 150 | 1,999 |
| with both changes | 70 | 560 |

Huge pages stay, since reads may gain from them for as long as the server runs, and one run is no evidence against that.
With four servers on two CPUs, the audit's rolling restarts failed 6 reads in each of two runs of 16 restarts before, and none in two such runs after.

**Test.** `the_threads_that_load_give_way_and_the_one_that_starts_the_server_does_not` checks the priority, and no timing.

**Cost.** A loading thread gets a tenth of a CPU that another wants in full, so a start takes longer on a busy machine. That was not measured.

## What is left

The audit's whole `fleet` profile, with five servers on two CPUs, still failed 24 reads of 811 in its rolling restart. They failed just before and after it too. With four servers there, and no fault at all, 9 of 2,125 failed. So that is [an overload](gates-close-on-servers-that-wait-for-cpus.md). With four CPUs for the servers the profile passed. With a CPU for each, 28 restarts failed none of its 4,562 probes even before this fix.

We had guessed that a leader was slow to tell its followers of a commit. But most failed reads spent their 40 ms in a single call. The server sent such a read back up to six times, mostly since its bytes had waited over 1 ms in the socket again. In between, its forecast often allowed no grant for 5 to 30 ms.

- With `--core-wait-max-ms 20`, one read of a single key failed in 25 s, where 49 had in 20 s. That gives up the promise of 1 ms.
- Granting late small requests of every rank, and granting whenever the socket is empty, left 26. That is within the noise, and such grants [caused a collapse](../collapse.md) before, so it was dropped.
