# A dead recorder stops restarted processes

**How it showed.** One of ten servers was dead. The three processes of a shard that it did not hold restarted, with no reboot, and waited until it was drained. `0be6ce6b` served.

**Who found it.** A model that tested the fixes to the stewards' record on real processes.

**Cause.** [The wait for recorders](the-stewards-record-has-holes.md) was put into the part of the roll call that every start needs.

**Fix.** Only a durable shard's recovery election waits for them. A start with a proof knows that its disk has not gone back.

Among five servers it still waited, since the one outsider that is left may have [missed a move](the-only-witness-is-passed-over.md). But two of a shard's three servers have a part in any move. So one outsider is now enough if none of the three has gone back, which their complete copies of the map show.

**Test.** `processes_that_restart_with_proofs_do_not_wait_for_a_dead_recorder`, `three_processes_of_five_that_restart_do_not_wait_for_a_dead_recorder` and `one_outsider_is_enough_only_for_members_that_have_all_stayed_up`.

**What is left.** Among four servers it waits, as `0be6ce6b` did. The shard may have gone on from copies of the three disks while those machines stayed up, and only the fourth would know. Among five, such former servers are now stopped only if the one outsider that answers knows better, as at `0be6ce6b`.
