# A sound server never catches up with a full, busy shard

**How it showed.** Three servers had a limit of 200 MiB and one shard of 186 MiB, which was overwritten at 55 MB/s. One was restarted, and was not ready 36 s later. With 0.2.0 it took 6 s.

**Who found it.** A model that wrote none of the code, with real processes under load. No release had it.

**Cause.** The [budget for catch-ups](../memory-pools.md) is two thirds of the limit, and writes were slowed only after a shard's size of log. So each attempt was given up before any write was slowed.

**Fix.** The oldest catch-up may hold half as much again as the budget or as its shard, whichever is less, if its follower takes at least a third of what is written. Writes are slowed from halfway there, by a sixth at most. The server was then ready after 6 s in three runs of three, and its leader peaked at up to 548 MiB of the 600 that are allowed.

Two other ways were weighed and not built. Slowing by a sixth within the old budget is too little, since 45 MB/s failed too. Slowing as far as that budget needs would refuse a third of the writes or more, again and again, for a follower that is slow.

**Test.** `a_shard_that_fills_its_server_catches_up_under_writes_near_the_pace_of_its_snapshot`.

**Cost.** A leader of such a shard may hold a third of its limit more, and slows writes sooner than 0.2.0 did.

**What is left.** Such a shard still cannot catch up under writes that are clearly faster than its snapshot. 0.2.0 could, but with more than three times its limit. `a_shard_that_fills_its_server_catches_up_under_writes_that_outrun_its_snapshot` is marked for it.
