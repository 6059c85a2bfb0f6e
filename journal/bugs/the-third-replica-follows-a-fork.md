# The third replica follows a fork

**How it showed.** In the simulation, a pair went back and ran by itself until its log was longer than the third's. When they met, all three were ready, and the third's saved writes were gone or mixed with the pair's.
That happened with old disks whose successors had proofs, and with restored images of memory. Where a fork was noticed, `shard trust` took only the longer log.

**Who found it.** The review of `98c567c`.

**Cause.** Marks are bare indices, which a fork outgrows. Raft compares only indices and terms, and a restored image goes on in its old term. A snapshot replaced whatever a follower had.

**Fix.** `store/src/replica/forks.rs`; [store.md](../../docs/recovery.md#diverged-logs) has the rule. Standings and appends carry a running hash, the replica that is further on judges, and two that differ both stop.
A snapshot waits for that verdict, and what cannot be judged is set aside first, where no scrub deletes it. `trust` takes a log that has diverged, and repair leaves it alone.

The model no longer assumes that the third knew of both admissions. It found a flaw in the first form of the fix: where each log had an admission that the other lacked, each blamed the other and went on.

What was left needs untold images of memory, and a third that stopped in the very span in which the fork began, further on than the pair keeps hashes. [Offers](a-third-follows-images-that-forgot-their-fork.md) now tell that one from a sound third.

**Test.** `crates/store/tests/simulation/forks.rs`, `of_two_logs_that_meet_the_shorter_can_be_trusted_and_the_other_exported`, `either_of_two_logs_that_differ_can_be_trusted_but_not_an_empty_one`,
`a_replica_whose_log_differs_is_left_for_an_operator`, and the model's `a_third_that_knows_of_no_admission_does_not_follow_a_fork`. The random searches fail if a sound shard is ever accused.

**Cost.** One disk of another log of the same epoch can stop a shard until `trust`. About 25 more bytes on each message between replicas, and 35 on an append. Each entry is hashed twice on each replica.
Up to 256 KiB of hashes for each absent replica. A sound replica that cannot be judged sets a copy aside, for an operator to discard. Speed was not measured.
