# A cache whose keys have all expired refuses writes

**How it showed.** Five seconds after the last of 947,000 small keys had expired, over 800,000 still counted against the quota, and half of the writes got `out of memory`.

**Who found it.** A model that wrote none of the code.

**Cause.** An entry sweeps 256 keys, an idle leader ticked once in 40 ms, and a refused write makes no entry.

**Fix.** While an entry leaves expired keys behind, the leader ticks again as soon as it is applied.

**Test.** `many_keys_that_expire_together_are_swept_without_waiting_for_beats`.

**Cost.** An idle shard flushes without a pause until it has swept them, once for each 256 keys.
