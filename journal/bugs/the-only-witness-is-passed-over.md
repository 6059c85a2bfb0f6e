# The only server that knows of a move is passed over

**How it showed.** Of five servers, four came back with disks from before two moves, beside the map of that time. The fifth refused that map and exited, or was left off. After five seconds the former servers went on without it, and 10 of 10 keys read old values. `67ca83f` had waited.

**Who found it.** A model that tried the admitted limits of `0be6ce6b` on real processes.

**Cause.** A server spoke for the absent if its folder had the file `complete`. An old copy of the folder has that too.

**Fix.** A start that cannot prove its disk current removes that file, before it renews its proof. So only a server that has heard every other since its machine booted speaks for the absent.
More must speak than may have missed a move, which also closes a hole that the model had shown for five servers that grow.

| option | why not |
|---|---|
| The server that refuses the map stays up to answer. | It does nothing for one that is off. Now that the others wait, it is not needed. |
| Ask for two witnesses, or for a majority. | The same fault passes in a larger cluster. `TrustsRebootedDisks` fails in the model with 6, 7, 20 and 1,000 servers. |
| Believe a map that etcd has confirmed. | etcd is restored along with the disks. |
| Always wait for everyone. | It is sound, but gives up starts that are safe: those beside servers that never went down. |

**Tests.** `the_only_server_that_knows_of_a_move_is_not_passed_over`, and in the model `any_number_of_disks_may_be_old_only_if_rebooted_servers_speak_for_nobody`.

**Cost.** After a power cut of all, [one absent server stops every shard](one-absent-server-stops-the-fleet.md) until it is started or drained. If 0.3% of machines fail to boot, that is 95% of the power cuts of 1,000 servers.

**What is left.** A server that was drained while its process was down has missed the moves since, and an old map calls it active. The bound on absences and the need for nearly all to speak guard against that. The model has no such servers.
