# A change of leader after a stall has an overdue value read again

**How it showed.** Both followers' disks hung for 8 s, and the leader was killed as they came back. A value whose reads had failed since its time was read again for 2.4 s, nearly 8 s late. The shard had lacked a leader for 0.4 s.

Each ordinary change of leader could also add half a second to every time to live.

**Who found it.** A tester who attacked [the fix for stalls](a-stuck-log-serves-expired-values.md), on real processes.

**Cause.** A new leader went on from the log time of its last entry. That is from the start of a stall, and up to half a second old on an idle shard.

**Fix.** While a value is waiting to expire, every message between replicas now has the sender's log time, and the log that this time is safe for (`store/src/replica/clock.rs`). That needs no disk, and a message's delay only sets it back.
A replica keeps it running, and goes on from it if it is elected with that log or a start of it. So it need not hold its first writes back, and failover takes no longer. A leader that restarts gets the time back from its followers.
The same clock tells which values are overdue, in place of the lateness that was carried from entry to entry.

A first version passed a time on only for the sender's own log. A leader that restarted in a stall, with an entry that the others had not taken, then still forgave it.
It also sent the time in every shard. Those bytes were enough to fail one seed of the simulator's `a_hot_key_hurts_no_other_service`, with 99.86% of calls in time where 99.9% must be.

What is left is an outage after which no running replica has heard of the log's last entry, as when all three restart. Log time then goes on from that entry, so a stall just before counts as part of the outage.
Only a wall clock could say how old the entry is, and expiry must not depend on one. The time of a shorter log will not do: we tried that, and a value went early. [Dates on disk](../log-time.md) have since replaced this fix, and count such an outage too.

A tester who attacked that found that the append of a shard's only expiring value had no time, so a leader's death within 40 ms forgave it a whole outage. The time is now sent from when such a write is taken:
`a_shards_only_expiring_value_is_not_forgiven_an_outage_that_begins_as_it_is_saved`. A third found that a new leader still held its clock back until it had applied that value:
`an_outage_is_not_forgiven_a_value_that_the_next_leader_has_yet_to_apply`.

**Test.** In `store/tests/simulation/expiry.rs`: `a_value_that_was_overdue_in_a_stall_is_not_read_again_under_the_next_leader`, `no_replica_reads_an_overdue_value_while_the_next_leader_settles`, `changes_of_leader_under_load_do_not_lengthen_a_time_to_live`,
`a_leader_that_restarts_in_a_stall_learns_the_time_from_its_followers` and `a_leader_that_restarts_with_the_longest_log_reads_no_value_that_was_overdue`.
That nothing goes early: `a_leader_that_restarts_takes_no_clock_from_a_replica_that_lacks_its_last_write`, and the search `random_faults_have_no_value_go_early`.

**Cost.** Wire version 10: three more numbers on each message between the replicas of a shard that has values which expire, about 10 bytes. Other shards send nothing more. Speed was not measured.
A replica whose own clock runs fast carries that through an outage: at 2%, a value went 0.18 s early after 10 s.
In a shard that has values which expire, log time now runs through an outage that a replica outlives. So a write whose first attempt went unanswered before an outage of seconds ends as `Timeout`, where a very long timeout would have let it be tried again.
