# Silent witnesses are given up

**How it showed.** Three former servers of a shard started with old disks and an old map. If the servers that knew better were silent for 5 s, they made a second shard, whose writes were later set aside.
With proofs they asked nobody.

**Who found it.** The review of `98c567c`.

**Cause.** The roll call had a time limit, and guarded only recovery elections.

**Fix.** It waits for every server that takes shards, as `trust` does, and reads the map anew each time, so that draining a dead one ends the wait. `shard status` names the silent.
Three proved starts are confirmed only after it too. They call the roll by their copy of the map if etcd is down. A map that names nobody who knows better still leaves only the stewards.

**Test.** `servers_that_have_all_just_started_wait_for_witnesses_that_are_silent`, `three_proved_starts_wait_for_their_witnesses_and_one_does_not`, and `believe_silence` in the black box.

**Cost.** A shard that needs a recovery election, or whose three processes have all restarted, waits for every active server of the map until that answers, is drained, or is found gone.
Draining needs the map's home. Three proved restarts now wait the 2 s that a power cut does.

**Later.** That cost [stopped whole fleets](one-absent-server-stops-the-fleet.md), and a start now does without a few servers.
