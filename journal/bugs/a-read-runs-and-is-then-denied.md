# A read ran, and then ended as denied

**How it showed.** While the policy changed every 0.4 s and one datagram in 15 was lost, 21 reads ran and ended as `Denied`, which says that a call has not run. No write did so.

**Who found it.** A model that tested names and credentials.

**Cause.** The read ran while its caller was listed. Its answer was lost, it was hedged, or its server restarted, and its next attempt met the new policy. That attempt's denial was taken for the call's. A write gets a second attempt only if the first cannot have run.
A server did the same within one attempt, when it ran a read again whose response had found no room: 33 of 40 large reads in simulation.

**Fix.** A denial ends a call only if each other attempt that was sent has been denied too, or found no such method. Otherwise it counts as a refusal. The call then waits for its open attempts, and ends with their answer or denial, or as `Busy`. A server declines a read that is denied its second run.

**Options that were turned down.**

- To end a hedged read as `Busy` at its first denial would hide the policy whenever a replica is a millisecond late.
- To take a refusal for proof that an attempt has not run is wrong for a read whose response found no room.

**Tests.** `a_read_that_ran_before_its_caller_was_revoked_does_not_end_as_denied`, `a_hedge_is_no_denial_of_a_read_that_has_run_on_another_replica` and `a_read_that_is_revoked_while_it_waits_to_run_again_does_not_end_as_denied` fail without it.
In `a_caller_that_was_never_allowed_is_told_so_although_its_reads_are_hedged`, all 1,000 reads still end as `Denied` while a tenth of the datagrams are lost.

**Cost.** A caller that was never allowed gets `Busy` for a read of which another attempt was refused, or met a restart. If one went to a dead replica, it gets that only at the deadline. Later calls avoid that replica. A call and an attempt each have one more flag, which was not measured.

**What it does not cover.** The rule is for one call. A cache's client may make several for one `get`, and reports the last. Those have no effects.
