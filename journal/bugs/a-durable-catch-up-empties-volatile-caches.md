# A durable catch-up emptied volatile caches, and had their writes refused

**How it showed.** Three servers with a limit of 128 MiB had a durable shard of 76 MiB and a full volatile cache. While a follower received the durable shard, volatile writes were answered with "out of memory" for 0.5 to 0.9 s.

**Who found it.** An independent model's test, on real processes.

**Cause.** A durable snapshot on its way in was taken from the volatile keys' share byte for byte, although copies may pass the limit as logs may. Two copies left that share at nothing. A volatile leader obeys the least share of its replicas, so it evicted on all three servers, and refused every write.

**Fix.** Such a snapshot counts with the logs, and so only for what they together take beyond their room. Neither takes the last 32nd of the limit from volatile keys.
A server that is far past its limit refuses volatile writes only if their own logs have half of that room, since refusing them stops nothing else from growing.

In two catch-ups each, 191 of 1,972 writes were refused before, and none of 1,844 after.

**Tests.** `a_durable_snapshot_that_fits_beside_the_limit_evicts_no_volatile_key`, `a_durable_catch_up_of_any_size_leaves_room_for_volatile_writes`.

**Cost.** The follower's peak rose from 275 MiB to 304. A catch-up that needs more than that room still evicts most volatile keys.
