# Moving a replica

**Problem.** Shards must move under load with every promise kept. The usual answer, Raft's change of membership, assumes
that a disk is what it was. [Ours does not](restart-rule.md): any server may come back with last week's disk and last
week's map, and a server that was replaced may come back believing that it is a member.

**Options.** These were weighed by reasoning. Only the last was built.

| | for | against |
|---|---|---|
| the map decides, and servers obey | simple | Two servers with different maps form two majorities. The model shows it (`RosterNeedsNoCommit`). etcd would have to be up, and never restored. |
| add a learner, then joint consensus | three full copies throughout | The restart rule is about exactly three. It would need a second form, and a second model, for four members and two majorities. |
| the two that stay commit the swap, and the newcomer is a restart with an empty disk | one new rule; filling, trust and saved results use the restart's code | The shard has two working replicas until the newcomer is ready. |

[store.md](../docs/store.md#moves) states the rule. The model finds a lost write or two leaders if the leaver may
acknowledge, if it may vote, or if a roster holds before it is committed.

**What it costs.** Five servers and etcd on loopback, 100 MB of values, `oncue verify` with the default timeouts, and an
otherwise idle machine. One run of 22 s held a drain (1.0 s), an add (1.3 s) and a restart of all five in turn (2.5 s). It
saved 51,804 writes and answered 103,622 reads. None failed, and the slowest took 9.5 ms.

**What the tests found.** The first fault tests killed or cut off each part of a move and then let it back, and all passed.
Then we wrote one in which a stayer never returns, and expected only to record that `oncue shard trust` is needed. It hung
in one run of four, for two reasons.

1. If the stayer died while the new roster was in the leader's log but not committed, even `trust` did not help. The
   trusted replica won election after election, but would not count the leaver, and the only server that could commit the
   entry was the dead one. The simulation had missed it because its dead servers always came back. Now a trusted log's
   roster holds at once: the operator has said that this log is the truth. A new simulation kills the stayer at each
   3 ms of a move, and failed before the change.
2. Each `trust` started over with a new history, so a script that repeated it kept the shard stopped. One run gave the
   command 906 times. A repeat now does nothing.

Reading the code found a third. A server that had lost its disk while etcd was down knew only its first map, and told
callers that their map was wrong, instead of sending them to the other two replicas. So did any server in the moment
between its start and its engine's first turn.

**That the tests can fail.** With the saved results left out of snapshots, `a_retry_gets_its_first_result_*` fails. With the
third bug put back, the test with etcd down fails.

**What the audit found: ghosts.** We had written that nothing that happens to the map can lose a write. That was wrong. The rule
makes the *present* members safe, and we had counted bad disks only among them. Move a shard off all three founders, stop etcd, and
start the founders with empty or old disks from their first map. They reform, and a gateway with that map saves writes in their
shard, which is deleted when etcd returns. The model has one move, so it could not show this.

| | |
|---|---|
| wait for etcd only if the folder is empty | An old disk brings an old copy of the map with it, so half of the hole stays. |
| ask the other servers for a later roster | The new holders may not be in the old map, and silence proves nothing. |
| take up no replica without etcd | Safe, but then no server can restart while etcd is down. |
| **join no reform without etcd** | An admission needs two trusted members, which a ghost never has. So single restarts go on, and a power cut needs etcd. |

All three must have asked, and not just the candidate, which may be a leaver that has been frozen since before the move. A stayer
forgets a move only by restarting, and then reads a map that records it; until it is recorded, the stayer is a present member and its disk counts.
The first fix had a hole of its own. By their old map the founders are the stewards, so they would fill an empty etcd with that map and then
believe it. Now a steward too waits until etcd has shown it a map. An etcd that is as old as the disks [cannot be told](../docs/recovery.md#old-maps).

**The operator's ghost.** `oncue shard trust` skipped that rule, on the ground that an operator vouches for the map. The audit showed
that the operator has the same old map, and that our own status sent them there. A warning would be read after the loss. Refusing always
would leave no way out when etcd is gone for good. So it refuses by default, and a flag that names the loss overrides that. The check is in the
replica as well as the command, since the library can ask too. Each replica tells its peers of its doubt, because the chosen one may be a leaver
that was frozen and has none. For the same reason the status names the doubt before anything that `trust` would get past.

**Ghosts with the map's home set back.** An old file, or an etcd from a backup, still made ghosts while the true holders ran beside them.
We had turned down asking the other servers because silence proves nothing. But an answer proves everything, since a roster is a fact.

| | |
|---|---|
| ask every server in the map, and wait for all | One dead server keeps the whole fleet down after a power cut. |
| wait for a majority of the map | The founders may be that majority, and the one witness not in it. |
| ask, and give up on the silent | Misses the usual case: a first map that lists only the founders. |
| stewards fence a ghost when they see one | It has saved writes by then. |
| clients fence it | One that knows better never calls it. |
| **ask, let the stewards tell, and wait for one of their rounds** | Every reform after a start waits 2 s, or 5 s if a server is silent. A new cluster too, since it looks just like three emptied founders. |

The test with an old etcd made no ghost, but never ended. The founders, as stewards by the old map, had asked for the shards to be moved back to them,
and then refused the true map, which does not settle those moves. Now a steward that sees a move of which its map knows nothing leaves the map alone for 30 s.

The waits are a best effort, and were chosen from the stewards' interval, not measured. Rosters now travel between servers that share no shard, so a
server that is left over from a wiped cluster with the same secret can put the new cluster's replicas out. Give a new cluster a new secret.

**Filling first.** With the swap first, a planned move left a shard with two working replicas for as long as the copy took. Now the leader fills the newcomer as a
Raft learner, and swaps once it has caught up. The rule needs no second form, because the learner's word counts for nothing, and a filled newcomer is only a
restart with an old disk. In the simulation, with a copy that takes two seconds, the newcomer is ready within 150 ms of the swap.

Filling first in every case would be simpler, but a shard that lists a dead server cannot hold a reform, so one restart during a repair would stop it. A leaver
that has been silent for two seconds is therefore put out at once, and the fill goes on across the swap. At first that cost 200 ms, because the chunk in flight had the
old roster and was ignored. With the chunk sent again, a replacement takes 2.53 to 2.57 s, and a restart with an empty disk 2.50 to 2.56 s.

**A stayer that dies.** Until the newcomer was ready, both stayers were needed. Now [the leaver and the newcomer together stand in for one](bugs/one-death-in-a-move-stops-a-shard.md).
That is joint consensus after all, but only for the moment of the swap, and the restart rule keeps its one form.
