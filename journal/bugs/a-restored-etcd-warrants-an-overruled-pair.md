# A restored etcd warrants an overruled pair

It is fixed from four servers. Among three, it is fixed for most restored snapshots and copied folders. The rest, under "What is left", is a trade-off with no marked test of its own, and one of the ways in which [a pair can serve on](a-pair-that-reaches-nobody-serves-on.md).

**How it showed.** etcd was restored from a snapshot that was older than a `trust`. The overruled pair reached only etcd, and gave old values and acknowledged writes for about 6 s, until a steward refilled it. If the other stewards had restarted, that had not ended after 25 s.

**Who found it.** A model that tested the change which [gave each process one home](../one-home.md), on real processes.

**Cause.** The snapshot holds the pair's own map, with no mark of a refill. To a pair that was cut off since the snapshot, it looks like an etcd that has only restarted.

**Fix.** A snapshot has etcd's keys and revisions, but its Raft log begins again. So `use-etcd` and the stewards keep a *stamp* in a key: etcd's cluster id, term and log index. etcd has been restored if the id differs, the term has fallen, or the log has grown by less than the revision has.
A server checks that beside each reading for a warrant, and a steward every 10 s. Whoever finds a restore marks the map as [a refill](../one-home.md#what-a-refill-is-worth) is marked, and only then renews the stamp. A head that lacks its other keys counts as marked too.

| option | verdict |
|---|---|
| Refuse a new cluster id, or a revision that has fallen. | Not built. It misses a restore with the same members, if the pair saw no later revision. |
| Refuse any etcd after a long silence. | Not built. A sound pair would not go on after an outage of etcd. |
| Take every new term for a restore. | Built. It refused a copied folder too. But after a plain restart, etcd gave no warrant in two minutes, and it never would have. |
| Remember the log's position in each process. | Not built. A restart forgets it, and neither a steward nor an operator could end the refusal. |

**Fix, from four servers.** In format 13 etcd gives no warrant, and does not make a rebooted recorder sure of a shard either. Every server keeps the epoch that `trust` handed it apart from its map, since a restored etcd can overtake the lost versions by other changes. So no state of etcd lets an overruled pair go on, unless it hands the pair [a later map of three servers](a-pair-that-reaches-nobody-serves-on.md#what-is-only-a-trade-off).

**Fix, for a copy of etcd's folder.** A pair that has paused needs one warrant, and among three servers only etcd can give it. Take two histories, in which the pair is frozen at noon, wakes at one, and reaches only etcd.

1. s2 dies at noon. etcd stops at noon, and starts at one.
2. etcd's folder is copied at noon, an operator trusts s2, and at one etcd starts on the copy.

etcd and the pair have the same bytes in both, so the pair must now stop in both. What had failed was to refuse *every* new term. A start always puts etcd's term beyond its stamp's, whatever the age of the copy. So a process that has been paused for 3 s takes no warrant from a term that is not stamped, and does not stamp it. Any other does so within 10 s, unless etcd's map is behind its own, and `use-etcd` does at once. A steward that has heard every replica since its pause counts as awake again.

The first design had the woken process mark the map as unchecked. But one frozen machine that also runs etcd would then have marked it for all, until a dead third was back. Comparing with the term that the process last saw would have passed a copy that is one term older.

**What is left.** An image of etcd's *memory* has the same term. To the pair, that is an etcd that was frozen beside it, as when all share a host, and there it must go on. A server that was awake, and has missed the `trust` too, also stamps a copy.
A restored snapshot also passes if it has the same members, and has caught up with the stamp's term and index before any server looks. An etcd that [refuses a user its status](recent-etcds-refuse-two-calls.md) gives no warrant.

**Tests.** `a_restarted_etcd_gives_warrants_and_a_restored_one_only_after_a_check` and `a_pair_takes_no_warrant_from_a_restored_etcd_until_a_recorder_has_been_heard` restore real snapshots. `an_etcd_that_was_set_back_to_a_pairs_own_map_gives_no_warrant` puts a head back.
From four servers: `an_overruled_pair_stays_stopped_beside_an_old_copy_of_etcds_folder` and `an_etcd_that_goes_back_with_two_disks_loses_no_write`. Among three: `a_pair_that_slept_through_a_restart_of_etcd_takes_no_warrant_until_an_operator_has_spoken` and `a_pair_that_saw_etcd_restart_takes_its_warrant_after_a_later_pause`.
The first of those replaces `an_etcd_on_an_old_copy_of_its_folder_gives_no_warrant`, which had no pause, and so demanded the opposite of the test of a restarted etcd from the same bytes. The combined search has no etcd.

**Cost.** Two more calls and a thread beside each reading for a warrant, and two calls after each of a steward's own. The stamp is written after an election in etcd, and when its log has grown by an eighth.
If etcd is restored while a shard's third and all its recorders are away, its sound pair stops until one is back, or an operator runs `use-etcd`. A user that may read only the map's one key gets no warrant.
A sound pair now stops if its third is dead, both are paused for 3 s, and etcd restarts or elects within that pause or the 10 s before it. So it does if they pause while etcd is down, and it stays stopped when etcd returns. A full etcd takes no stamp, so there any election since it filled counts. The pair goes on once the third is back, or after `use-etcd`. Each server has one more thread, which wakes four times a second.
