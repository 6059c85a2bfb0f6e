# A starved replica advised accepting a loss

**How it showed.** On 64 machines whose CPUs were starved, with no other fault, running replicas logged thousands of lines that advised `oncue shard trust --force`. Most said that they could not safely go on without both their peers. One follower said for a second that the shard's disks were old copies, between "it is catching up" and "ready" in one term, while its leader served.

**Who found it.** A model that read the logs of that run.

**Cause.** A replica judges by the peers that it has lately heard. One that has had no CPU has heard none, or only another that is behind, and a recorder may have told it of later writes meanwhile. The words took no account of how long that had been so.

| option | |
|---|---|
| Advise it only once every peer has answered. | A forced recovery is for peers that will never answer. |
| Delay the problem itself, in the replica. | The stewards and `trust` go by it, and no rule of recovery should change for a message. |
| **Delay only the words, by 10 s, and only for a replica that has served since it started.** | After a power cut the advice still comes at once. |

In those logs the advice stood 4,589 times: 3,970 for up to 2 s, 179 for 3 to 10 s, and 440 for 28 s or more.

**Cost.** If two of a shard's servers die, the third gives its advice 10 s later. `needs_operator` is still true meanwhile.

**Test.** `a_running_replica_advises_accepting_a_loss_only_once_its_peers_have_long_been_silent`.
