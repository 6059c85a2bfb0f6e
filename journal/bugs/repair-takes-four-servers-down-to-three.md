# Repair takes four servers down to the rules for three

**How it showed.** A steward marked one of four servers `gone`, although its replicas fitted nowhere else. The map then had three active servers, so its pairs needed no warrant. On real processes, such a pair was cut off and overruled, and acknowledged writes that were lost, although a recorder was up and had the epoch.

**Who found it.** A model that tested [the recorders' quorum](../recorder-quorum.md) on real processes.

**Cause.** The rule counted the servers in the state `active`, and that state also says where replicas should go. So whatever changed it for the sake of placement changed the rule: a repair, the return of a server that was gone, the filling of an heir after `replace`, and a second `add` of a server that was active.

**Fix.** A server that counts goes on counting when it is given up or filled again. The map notes that in `stays_counted`. Only a drain, a replacement or a removal ends it, and the command says so if that leaves three.

| option | why not |
|---|---|
| Give no server up while its replicas fit nowhere. | Some may fit and others not, and a repair that succeeds would still weaken the rule unasked. |
| Count a gone server only while it holds replicas. | The same: five minutes of silence would end a promise. It also misses the three ways into `filling`. |
| Count every server of the map that is not drained. | Three servers of which one has died would come to depend on the one that is added, which cannot catch up. Their shards would stop. |
| Count a draining server until it is empty. | With two of four dead, a drain is the way to go on. It would then wait for moves that cannot be made. |

**Cost.** Once repair has moved all of one server's replicas onto the other three, the death of a second still stops every shard, where three servers would go on. `cluster status` fails from the first death on, and names the server to drain.

**Tests.** `a_server_that_is_gone_counts_only_if_it_did_before`, `four_servers_keep_their_recorders_through_a_repair_and_a_return`, `four_servers_keep_their_recorders_while_one_is_replaced_or_added_again`, and on real processes `an_overruled_pair_stops_although_repair_has_given_up_its_third`.

## A second way in

**How it showed.** A model that followed [the runbooks](../newcomer.md) drained one of four servers, let repair give up another, and then brought both back. The status went from the rules for four to those for three, with no command.

**Cause.** `stays_counted` was set only as a server changed its state, and only if the cluster had its quorum of recorders just then. A server that was given up earlier counted by its replicas alone. The cluster could then gain the quorum, by a fourth server or by `cluster upgrade`, and lose it again when repair moved the last of those replicas. Servers read the same rule as the status does. So etcd's leases counted again, and a forced recovery might not have stopped a pair that was cut off. That lasted until the server was back and filled, which for a dead one is never. No loss was seen, and none was staged.

A fourth server that died while it was being filled did the same, on real processes: it counted as soon as it was `gone`, and until its last replica had moved.

**Fix.** A `gone` server counts only by `stays_counted`, which `cluster upgrade` sets too. So one that never counted does not begin to.

The first fix had each step of a steward set the flag for the gone servers that counted by their replicas. That kept the rule from ending, but a timer could still begin it, with a recorder that was dead.

**Tests.** `a_fourth_server_that_dies_as_it_is_filled_never_counts`, `a_server_that_was_gone_before_the_fourth_was_filled_counts_once_it_is_filled_again` and `a_server_that_was_gone_before_the_format_was_raised_goes_on_counting`.

**Cost.** In a map of 0.2.0, a `gone` server that has replicas and no flag stops counting with this release.
