# Large values seem to be on only one server

This was lateness, and no value lacked a copy.

**How it showed.** At `67ca83f`, with seed 861207 on crowded CPUs, only one server gave each of two values of about 1 MB at the end of a run. A saved write must be on two.

**Who found it.** An outside audit.

**Cause.** The audit cuts a gateway off from all servers but one, and reads every key in pipelines of 1,000. It asks each server twice at most.
A miss or another value counts as a wrong copy. A read that ends as `busy` or `timeout` counts as no copy, although it says nothing of what the server holds.
The report had no wrong copy, so the other two servers' reads had failed. Each read has 40 ms, which a value of 1 MB can miss while its server and gateway wait for CPUs.

**Proof.** The first run's disks were not kept, so the failure was made again. The audit ran `67ca83f` with the same seed, on four CPUs that it shared with 12 or more busy loops.
It was changed to copy the paused servers' folders *before* it asked, to note why each read failed, and to repeat its check until that failed.

| run | checks until one failed | keys that one server gave | their sizes | the other servers' replies | folders that had each |
|---|---|---|---|---|---|
| 1 | 9 | 1 of 1,078 | 794 KB | 3 `timeout`, 1 `busy` | 3 of 3 |
| 2 | 4 | 4 of 1,099 | 889 to 996 KB | 10 `timeout`, 6 `busy` | 3 of 3 |

`oncue shard export` of each folder gave every live key that was checked, 650 and 624 of them, with the length and checksum of its last value. Earlier checks of the same idle cluster had passed.
Runs that made the check only once did not fail it, although up to 227 of their reads were late or refused. Their exports were whole too.

The same check failed in the same way on later builds, with seeds 417733 and 902641, on a machine of 32 cores with a load of over 150. Neither had a miss or another value.

**Fix.** The store needs none. Such a check should ask until each server has answered, or compare exports.

**Test.** None was added.

**Cost.** None.
