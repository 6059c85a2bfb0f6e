# A dead recorder stops restarted processes

**How it showed.** One of ten servers was dead. The three processes of a shard that it did not hold restarted, with no reboot, and waited until it was drained. `0be6ce6b` served.

**Who found it.** A model that tested the fixes to the stewards' record on real processes.

**Cause.** [The wait for recorders](the-stewards-record-has-holes.md) was put into the part of the roll call that every start needs.

**Fix.** Only a durable shard's recovery election waits for them. A start with a proof knows that its disk has not gone back.

**Test.** `processes_that_restart_with_proofs_do_not_wait_for_a_dead_recorder`.

**What is left.** Among four or five servers it still waits, since too few are left to [speak for the absent one](the-only-witness-is-passed-over.md) about moves.
