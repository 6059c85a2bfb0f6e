# A rebooted pair forgets its votes

**How it showed.** In the simulation, two servers rebooted, and the third died with the first entry of their recovery election in its log. The two saved writes, went back to their disks from before, and rebooted again.
All three then went on, and a linearizable read missed a saved write.

**Who found it.** Not recorded.

**Cause.** The third knew the former disks by name, and a reboot draws a new one.

**Fix.** The winner of a recovery election has had every rank's vote, and each was flushed first. So a voter that has an entry of that term counts any disk with an earlier term as old, and two of those stop the shard.
A voter with no such entry knows only that the candidate voted. One old disk must stop no shard, so it can do nothing.

**Test.** `a_rolled_back_pair_that_reboots_loses_nothing_beside_a_third_that_logged_the_winners_entry`. The model does not have this rule.

**Cost.** None.
