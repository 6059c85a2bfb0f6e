# A model of warrants

## The problem

From four servers, [a warrant](warrants.md) comes only from a shard's own replicas and [its recorders](recorder-quorum.md). That rule had only been argued, every earlier change to these guards had holes, and the other models have no clocks.

## The model

`lab/model/tests/warrant_model` has two parts, since a warrant means two things.

| part | it checks | it has |
|---|---|---|
| `fencing` | An overruled pair has stopped when the new epoch begins. | The pair, its third, two outsiders, and etcd or a file. Any map may be restored, and then overtake the lost ones. Bad disks, restarts, a move, a change of recorder, a fourth and a fifth server, drains, the upgrade, and a server of the release before. |
| `recording` | After a bounded time of service, a write is with the third replica, or with more recorders than a recovery election passes over. | Up to three recorders and the third, each of which may stall, fail to save, or restart. |

The pair acts as one, and all clocks tick together, so drift and stopped clocks are not covered. `fencing` needs one recorder for a warrant, which is the weakest case. Neither has a log: `restart_model` does.
About 50 searches visit 2 million states, in under 10 s of CPU.

    cargo test -p oncue-model --test warrant_model -- --nocapture

## What it refuted

Each line is a weaker rule that the test must still refute. The first group was the design as it was written, or as it was first built.

| rule | how an overruled pair serves, or writes go unrecorded | what holds |
|---|---|---|
| `trust` tells the recorders. | A former recorder has the pair's old map. Or the newcomer of a cancelled move is the pair's peer. | It tells every active server. |
| Only a map file needs the epoch handed over. | A restored etcd overtakes, and a saved map loses the epoch. | Each keeps it apart from its map. |
| A rebooted recorder believes the file, or etcd. | One old or empty disk beside an old file. With etcd it takes a restore too. | It first hears the shard's members, every active server, or a sure recorder. |
| Any sure recorder will do for that. | The pair's own servers are recorders. | Only one outside the shard. |
| The active members will do. | The trusted replica's server was being drained. | All members. |
| A recorder stays sure. | It was sure by a map with the epoch, and then takes one without. | A map that is set back ends that. |
| `trust` tells each server once. | One loses its disk, and catches up with another that is yet untold. | After its wait it asks again. |
| Any third replica that answers gives a warrant. | Its disk is full, and the recorder is down. | Only one that saves. |
| A recorder gives none once a record has been unsaved for 10 s. | A restart begins that count again. | It needs a recent report on its disk. |
| A replica without a warrant answers a round, but names no entry. | A link that comes and goes lets it serve unrecorded, 3 s at a time. | It names its entry. Not counting its answer would stop it for good. |

The second group shows that each remaining part is needed: warrants from etcd, counting from the answer, a wait that forgets followers' reads, an epoch or a report that is only in memory, no rounds, and one recorder where an election passes over one.

The fourth line was found by reading the first code against the model, which had only outsiders for recorders. `a_recorder_on_a_bad_disk_lets_no_overruled_pair_go_on` then showed it on real processes.

## Wrong guesses

- **One search for everything.** With ticks, messages on their way, saves and sound reboots, four servers took 580,000 states to the first failure, and a move had not ended after three minutes. Time matters only to the length of the wait, and a sound reboot only takes warrants away. Without those, the largest search has about 200,000.
- **That dropping the word of other recorders would make a second round needless.** It did not: a drained member and a newcomer gave the same race. Asking again after the wait closes all three, and makes the order of telling free.
- **That a recorder of the release before must be refuted in a mixed cluster.** No trace was found. It cannot save an epoch of the new format, so `trust` fails instead.

## Where the rule ends

The model also demands a failure at each limit that [the bug's page](bugs/a-pair-that-reaches-nobody-serves-on.md) states: a pair whose map has three servers or format 12, a drained recorder, a `trust` on a map that lacks a server, and two bad disks.
A server that is added to a restored map counts as a bad disk, and none is added while `trust` runs.
