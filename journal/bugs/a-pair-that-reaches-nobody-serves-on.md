# A replaced or overruled pair that reaches nobody serves on

It is fixed for `trust` from four servers. Among three with a map file no fix exists. The rest is a trade-off, and open.

**How it shows.** Two servers are frozen or cut off. An operator replaces them, or runs `trust` on the third. The two then run beside a client that knows no better, and reach no other server. They give old values, and acknowledge writes that are later set aside.
They also do so for a round trip after a partition ends. A pair that woke beside a recorder did so for up to two seconds.

**Who found it.** The manual admitted it, and a model showed it on real processes: 30 of 30 acknowledged writes were lost.

**What was tried.** [The pair now stops](a-replaced-pair-is-never-told.md) as soon as it reaches its third or a recorder. Next it needed [a warrant](../warrants.md) from its third, a recorder or etcd, which `trust` waits out. That took etcd and four servers, and [rested on etcd](a-restored-etcd-warrants-an-overruled-pair.md).

**Fix, from four servers.** In format 13 only the third replica and [the recorders](../recorder-quorum.md) give warrants, wherever the map lives. `trust` has every active server save the epoch, and then waits 4.2 s. [The model](../warrant-model.md) checks that with one bad disk and one restore of the map.

[Repair once turned that rule off.](repair-takes-four-servers-down-to-three.md)

## What no rule can mend

Each argument takes two histories in which s0 and s1 have the same disks, memories and clocks, and get the same messages at the same times. So they act alike in both, whatever their rule.
Both rest on two requirements: a shard serves with one server dead, and an operator can recover it from its last replica when two are dead for good. Another model checked both proofs, and agreed.

**Three servers with a map file.** Each machine has its own copy of the file.

1. s2 dies at noon.
2. At noon a partition parts s0, s1 and a client from s2 and the operator. The operator trusts s2 beside an empty stand-in.

In the first history the pair must save that client's writes for as long as s2 stays dead. So it does in the second, and the new epoch lacks them.
Nor can `trust` decline, or wait long enough. To the operator's side, the second history is the same as one in which s0 and s1 were destroyed at noon, and there it must end. The same holds if the operator starts two servers on copies of the pair's disks.

**A recorder that is drained while it runs**, among any number of servers with a map file.

1. s2 dies at noon.
2. At noon a partition parts s2 and the operator from all other servers. The operator drains those as dead, and trusts s2.

Everybody on the pair's side sees the same in both. The operator's side sees the same as if they had all been destroyed. So more servers do not help: a drain is the operator's word that a server is off.
The proof needs every server but s2 on the pair's side. The rule that ships fails sooner, once the drained servers include enough recorders for a warrant: one under 20 servers. That is a trade-off, since a rule that asked for more would stop more sound pairs.

## What is only a trade-off

A rule exists for each of these, so they stay a known issue.

| the pair serves on if | a rule that would stop it | what that would cost |
|---|---|---|
| there are three servers and etcd, and it is cut off without a pause | A warrant from etcd at all times. | One dead server and an outage of etcd stop the shard. |
| it was replaced from copies of its disks, for up to 4 s, or for as long as a recorder with the old addresses reaches it | Fence a change of address as `trust` does. | A command and a wait where an edit is enough now. |
| its own map has under four servers or format 12, because it was cut off before that changed, or reads such a map later | Have the change wait for every replica, and never lower the need. | No cluster could grow, upgrade or shrink beside a dead server. |
| its monotonic clock stood still while it was frozen, for the rest of its warrant | Ask a recorder for each read and write. | A round trip more for each. |
| both the trusted replica and a recorder lose their disks, or `trust` ran on a restored map that lacks a server | A rebooted recorder gives no warrant until an operator says so. | An operator after each reboot. |

The first of those rules was built. `among_three_servers_an_overruled_pair_that_is_cut_off_from_etcd_stops` then passed, and `a_pair_of_three_servers_needs_etcd_only_after_a_pause` failed, so it was taken out. The pair cannot tell the two apart: in one, s2 and etcd die at noon, as when they share a machine, and in the other a partition at noon leaves it alone.

The second was not built. It would end the old values of those 4 s, but not the loss. The old pair hears the same as one whose third and recorders have just died, and saves writes until its warrant ends, which no copy of its disks has. And every pod that starts has a new address, so each recovery under Kubernetes would take 4 s longer.

**What an operator can do.** Run four servers, of which one may hold no data. Make sure that servers are off before you replace them from copies, or drain them as dead.

**Tests.** From four servers: `with_a_map_file_an_overruled_pair_has_stopped_when_trust_ends`, `a_recorder_on_a_bad_disk_lets_no_overruled_pair_go_on` and `a_recorder_without_data_stops_an_overruled_pair_of_three_servers`.
The contract for three: `among_three_servers_an_overruled_pair_serves_until_it_is_told_and_its_writes_are_kept`. `a_sound_pair_that_wakes_beside_a_dead_third_goes_on` is the first history.
Expected to fail: `among_three_servers_an_overruled_pair_that_is_cut_off_from_etcd_stops` and `a_replaced_pair_that_reaches_nobody_saves_nothing`.
