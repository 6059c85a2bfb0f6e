# A stale copy passes for the record

**How it showed.** A recorder was rolled back to `0be6ce6b` and upgraded again, and its `records` rotted. A shard then booted on old disks, and answered with old values.

**Who found it.** A model that tested upgrades and moves of the map, on real processes.

**Cause.** That release writes only `records`, so the second copy stayed as it was.

**Fix.** The second copy is now `records.new`. That is the name of the first one's draft, which each release removes before it saves.

**What was weighed.** Making the copies equal at each start misses rot from before that start. Comparing the copy with what is left of the first fails when all of that is gone.

**Test.** `a_save_by_an_earlier_release_leaves_no_stale_copy`.

**Cost.** There is only one copy during each save, and after a crash in one until the next.
