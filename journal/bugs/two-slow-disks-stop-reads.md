# Two very slow disks can stop reads

**This bug is open.**

**How it shows.** Under writes, with flushes of 3 s on two servers of three, 20 of 40 saved keys could not be read after 9 s, and a backup had not ended in 10 s. At 1.2 s, 21 of 134 reads failed, and then all passed. No answer was wrong, and every key was read once the disks were well. The manual said that reads go on.

**Who found it.** A model that tested the operator's runbooks on real processes.

**Cause.** It has not been traced. The shard that the sound server led stayed ready. Probably a leader with a slow disk gives way, and the election cannot end in time, since a vote and the new leader's first entry each need a flush on a slow disk.

**Options.** None was built. A leader could stay while no majority can flush. That changes when leaders hand over, which needs the simulator's long searches.

**Test.** `reads_go_on_while_the_disks_of_a_leader_and_a_follower_take_seconds`, which is expected to fail.
