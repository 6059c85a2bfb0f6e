# Under large writes, a rationed fill began again and again

**How it showed.** Seven servers with links of 1 Gbit/s held seven copies of a shard of 20 MB, which took 12 writes of 1 MB a second. After a restart, 7 of 12 servers were still not ready when the wait of 12 or 15 s ended. Before [the ration](copies-fill-their-leaders-link.md), 8 of 8 were ready within 1.6 s. No release had this bug.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** Four copies need 48 MB/s, and each voter's ration is 31. A copy that was told `Later` stayed with its voter, though the others had room. And a fill got only what pulls left. By calculation it must end within 2.7 s, after which 32 MiB of new entries wait for it and it is thrown away.

**Fix.** A copy that has been kept behind for 50 ms passes on to its next voter. Fills always get half of the ration, and pulls, which can now go elsewhere, get the rest.

| | fills of each server before any restart, where 2 are needed | ready after a restart, s |
|---|---|---|
| the ration as first built | 5 to 8 | 1.4, 7.2, and twice not in 12 |
| copies pass on | 2 | 7.4, 8.3, 8.6, and once not in 12 |
| that, and half for fills | 2 | 1.5 or 1.6, in all eight |

So our first guess, that spreading the pulls would leave fills enough, was wrong.

**What is left.** At 20 such writes a second, which need 80 of the rations' 94 MB/s, copies still begin 6 to 8 fills where 2 are needed. A restarted server took up to 10.5 s to be ready, and one over 15, against 1.2 to 1.4 s with no ration. That has no test.

**Tests.** `copies_that_one_voter_keeps_behind_turn_to_another` and `a_copy_is_filled_although_pulls_would_use_up_each_voters_ration`.

**Cost.** A leader feeds copies again once its followers' rations are used up, within its own quarter. Beside that load, the copies of a quiet cache were up to 121 ms behind, against 50 with no ration.
