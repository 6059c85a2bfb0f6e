# A process can miss a move

It is fixed from four servers. Among three, a loss remains as a trade-off: if the former etcd no longer answers, or a move is given up, what was recorded only there is lost, as [in an outage](three-servers-forget-what-only-two-knew.md). Two old disks can then serve without those writes.

**How it showed.** The new etcd needed another CA and login, and servers got their file 8 s after `use-etcd`. One of the three was down. Two old disks then gave old values for all ten keys that were written meanwhile.

**Who found it.** A model that tested the change which [gave each process one home](../one-home.md), on real processes.

**Cause.** The servers could record only in the closed etcd, which nobody reads after the move. To them it is an outage of etcd, and they now log it as one. [The design](../one-home.md#what-is-left) lists the other ways to miss a move, which have no tests.
Giving a move up loses records likewise: the new etcd is stopped first, so what servers had recorded there is not carried back. That is from reading the code.

**Fix.** If `use-etcd` hears only some of three servers, it breaks their [seals](a-full-etcd-records-nothing.md) in the new etcd before it puts the map there. Each mends its own once it has followed, and until then no start believes the record. Seals that were broken in the old etcd stay so.

**What failed.** Breaking the seals in every move would also cover a third that dies later. That was built. But three sound servers that were stopped, given the new file and started again then served nothing for the two minutes of the test, and would have waited for an operator.

**Options.** Neither of these was built. Refusing writes that cannot be recorded would make three servers depend on etcd. `use-etcd` cannot wait for the servers, since they need the file that it writes.

**Fix, from four servers.** In format 13 a pair takes no warrant from any etcd, and serves only while its third replica or a recorder keeps up with its writes. So it does not matter in which etcd a server records, or whether the old one becomes a second home: at worst the server follows an old map.

**Fix, where the third dies later.** Take two histories, in which the map moves at noon to an etcd for which the servers lack a login.

1. All three lose their power just after noon. They boot with the new file.
2. s2 crashes just after noon, and the disks of s0 and s1 are copied. The two save more writes, which they can record only in the old etcd. All three boot with the new file, and those two on the copies.

The disks and the new etcd have the same bytes in both. But the old etcd differs. We had thought that a server which starts cannot read that, since its new file lacks the login. Its *folder* has it: `last.toml` names the etcd that the last process began with, and a copy that lacks the writes is older still.

So a server whose folder or file names another etcd than the map's reads the checkpoints there, and in each home that the map has had since, and copies them to the present one. It keeps the old way in `former.toml` until then, since a start replaces `last.toml` at once.

If the old etcd does not answer, the server goes on without it. The two histories are then the same in all that runs, and the first is the ordinary way to move. Giving a move up loses the new etcd's records in the same way.

**Tests.** From four servers: `a_missed_move_lets_no_pair_save_writes_that_old_disks_could_undo` and `an_overruled_pair_stays_stopped_beside_the_etcd_that_the_map_has_left`.
Among three, `a_pair_that_lacks_the_login_of_a_new_etcd_leaves_no_old_disks_to_answer` is the case that showed it, and `three_servers_that_stop_for_the_login_of_a_new_etcd_need_no_operator` refuted the wider fix.
`what_a_pair_has_recorded_in_the_etcd_that_the_map_has_left_stops_its_old_disks` and `what_a_server_records_while_it_cannot_follow_a_move_is_not_lost` have the last fix. The combined search has no etcd.

**Cost.** After a move beside a silent server, a rebooted one is unready until both others have followed, which those of `0be6ce6b` never do. If they stop first, starts wait for an operator.
With under six servers, the first start after a move takes its map only once the old etcd has answered or timed out.
