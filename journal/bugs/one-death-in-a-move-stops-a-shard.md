# One death in a move stops a shard

**How it showed.** If one of the two replicas that stay dies for good between the proposal of the new roster and the newcomer's admission, the shard stops until `trust --force`.
No saved write is lost, and nothing is answered wrongly.

**Cause.** The two stayers commit both entries between themselves. And one that had died up to 220 ms before still seemed to be in step, so the roster was proposed to it.

**Fix.** Open, but for that last part: the leader now proposes the roster only as the other stayer flushes a fresh entry.

We built more, and took it out again. The roster's entry also admitted the newcomer's disk, and the newcomer voted before it had that entry. That passed the simulation, and left only the one flush of that entry.
But the model gave a term two leaders. One stayer goes on with the newcomer, and comes back with an old disk. The other, which never learned that the roster was committed, then holds a recovery election with it and the leaver.
Such an election would have to hear the newcomer too. Closing the last flush takes a commit by the leaver and the newcomer together, and so a learner that votes.

**Test.** `a_shard_goes_on_by_itself_if_a_stayer_dies_at_any_moment_of_a_move` is expected to fail. `a_move_is_not_proposed_to_a_stayer_that_has_just_died` shows the part that is fixed.

**Cost.** One more entry and round trip for each move. Not measured.
