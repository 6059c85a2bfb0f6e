# Two very slow disks stopped reads

**How it showed.** Under writes, with flushes of 3 s on two servers of three, 20 of 40 saved keys could not be read after 9 s, and a backup had not ended in 10 s. At 1.2 s, 21 of 134 reads failed, and then all passed. No answer was wrong, and every key was read once the disks were well. The manual said that reads go on.

**Who found it.** A model that tested the operator's runbooks on real processes.

**Cause.** A leader whose flush had taken 150 ms handed over to the follower whose disk was sound. That needed a second vote, which waited for a slow flush. Meanwhile the shard had no leader, so half a second later no replica could tell that it was up to date.

**Fix.** Such a leader hands over only if both others can flush. Otherwise no leader could save a write, so it stays, and its heartbeats keep reads going.
What the others say of their disks is not enough. That news lags by a beat, and a slow disk seems well between two flushes. So they must have committed the stalled flush's entries by the beat at which the stall is noticed. If they do so later, the leader tries them with an empty entry, until one is committed in time.
At first that time was always 150 ms. Another model then showed that a leader whose disk hung kept the lead for good beside a follower whose flushes took 80 ms, and so failed every write. The time is now an eighth of the leader's own wait, from 150 ms up to a second. With a half, a third model saw a leader at 3 s hand over to a follower at 450 ms, and that election stopped reads for 4.9 s. A disk that hangs still brings such an election, since its shard could otherwise never save a write. So does one that is five times slower than the follower's, probably since a save also waits for the flush before it. That is open, and `reads_go_on_while_a_far_slower_leader_hands_over_beside_a_slow_disk` is marked. The test is `a_leader_whose_disk_hangs_hands_over_beside_one_that_is_merely_slow`.

**What was weighed.** A leader could remember a follower's stall for 5 s. Then a hung disk just after another's blink would stop writes for that long.

**Tests.** `reads_go_on_while_the_disks_of_a_leader_and_a_follower_take_seconds` runs real processes. `reads_go_on_beside_the_slow_disks_of_a_leader_and_a_follower` and `a_leader_whose_disk_still_hangs_hands_over_once_both_others_work` are simulated.

**Cost.** If a follower was late with the stalled entries too, the handover comes a beat or two later.

**What is left.** An election still needs two disks. So reads stop if the leader dies or is stopped beside a slow disk, or if the second disk stalls between its trial and its vote. The first form of the simulated test met that, since its disks were prompt for 20 ms between hangs.
