# A volatile shard got two leaders in a move

**How it showed.** A partition began as a move committed, and two of the servers had lost etcd. One stayer went on with the newcomer, and the other began the shard again with the leaver. A client read a value that it had deleted.

**Who found it.** A model that tested `0be6ce6b` on real processes. The second and third causes were found by reading, and then shown in the simulation.

**Cause.** A leaver must not help to begin the shard again, and that rule had three holes:

1. A replica that knew of the move only from its log forgot it as it joined a new epoch, which drops the log.
2. Only voters applied the rule. A candidate that knew of the move counted the vote of a leaver that did not.
3. A leader told of the commit before it had flushed the roster. If it then restarted, only the newcomer knew. The old members began again, and later one of them could do so once more with the newcomer.

**Fix.** A replica remembers the roster of a log that it drops, until it hears how that move ended. A candidate applies the rule too. A leader says nothing between such a commit and its flush, and its status keeps the old roster meanwhile.

**What failed.** Falling silent as the entry is applied was too late, since the appends that tell of the commit leave before that.

**Test.** `random_splits_as_a_move_commits_give_a_volatile_shard_no_second_leader`, `a_stayer_begins_no_epoch_on_the_vote_of_a_leaver_that_knows_of_no_move` and `a_move_that_its_leader_forgets_was_known_to_nobody`.
The model in `lab/model/tests/restart_model/renewal.rs` checks the rule for two renewals, and shows that each part is needed. It also passed once with three, in 45 s. It has no lost folders, and no move that is called off.
The older search missed all three, since it gives every server a new map at once.

**Cost.** Each move of a volatile shard stops its writes for one flush and up to one heartbeat. If that disk hangs, another replica takes the lead.
