# `can-stop` passed beside a slow disk

**How it showed.** s1's flushes took 300 ms, and writes went on without it. `can-stop s2` declined at times, so the manual's loop waited for a pass. Once s2 had stopped, 0 of 161 writes were acknowledged.

**Who found it.** A model that tested the operator's runbooks on real processes.

**Cause.** A server's capacity shows only a flush that has lasted a second, and only while it lasts. A replica calls its disk slow after 150 ms, and remembers that for 5 s, but told no operator.

**Fix.** `can-stop` asks each neighbour for that verdict with a new method, `slow-disk`, and does not count on one whose disk is slow. It does not ask if the server to be stopped is dead already.

**Options.** To clear `has_disk_room` in the status needs no new call, but then one slow flush would also steer moves and restores. A problem in the replica's status would fail `shard status` for 5 s after each. Neither was built.

**Cost.** One more call to each neighbour, and a wait of 5 s after any flush of 150 ms. So a disk that stalls more often than that holds up its neighbours' restarts. An earlier release does not know the method, and counts as before. So does a disk that has had nothing to flush for 5 s, or that takes under 150 ms, though that can exceed a write's timeout too.

**Test.** `a_server_cannot_stop_between_the_slow_flushes_of_another`.
