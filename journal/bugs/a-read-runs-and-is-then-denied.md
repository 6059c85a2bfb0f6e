# A read ran, and then ended as denied

**How it showed.** While the policy changed every 0.4 s and one datagram in 15 was lost, 21 reads ran and ended as `Denied`, which says that a call has not run. No write did so.

**Who found it.** A model that tested names and credentials.

**Cause.** The read ran while its caller was listed. Its answer was lost, it was hedged, or its server restarted, and its next attempt met the new policy. That attempt's denial was taken for the call's. A write gets a second attempt only if the first cannot have run.
A server does the same within one attempt, when it runs a read again whose response has found no room: 33 of 40 large reads in simulation.

**A fix was built and undone.** A denial ended a call only if each other attempt that was sent had been denied too. Otherwise it counted as a refusal. A server declined a read that was denied its second run. That passed the marked tests, but a model that attacked it on real processes found it worse than the bug:

- With no fault, up to 4,131 of 30,000 reads that a handler denied ended as `Busy`, since an attempt had been deflected. A refusal cannot simply count as proof that an attempt has not run, because a read's response may have found no room.
- Beside one dead replica, 4 of 12 new callers that were never allowed waited their whole 3 s for `Busy`. Without the fix all were denied within 6 ms.
- A session's first read still ran and was denied, if its server died unheard and came back with the new policy. One attempt then meets both.

The second cannot be refined away. A caller whose first attempt met silence, and whose second is denied, cannot tell a replica that was dead all along from one that ran the read under an older policy and died. So either some denials are hidden after an ordinary fault, or `Denied` can follow a run after a revocation. A third ending, "denied, and may have run", would be true of both, but every program that matches on `Denied` would miss it.

**The promise was wrong, and now says so.** In one history a read's first attempt goes to a replica that is already dead. In the other that replica runs it, while the caller is allowed, and dies before its answer leaves. The policy then changes, and the second attempt is denied.
The caller and the surviving replica have received the same in both. To say `Busy` in both hides the denial from every caller that was never allowed and has met one dead replica or lost datagram. So for as long as reads are retried, a denied read may have run while it was allowed. grpcio 1.51 with retries did the same on real processes.
Another model checked this. It proves that two promises conflict, and which to keep is a choice. So is the case of a server that would run a read again for want of room: that server knows of the first run, and denies the second all the same, so that `Denied` has one meaning.

**Tests.** `a_denied_read_may_have_run_while_it_was_allowed_and_a_denied_write_has_not`, `a_hedged_read_that_is_denied_ran_only_while_it_was_allowed`, `a_read_that_is_revoked_while_it_waits_to_run_again_does_not_run_again` and `a_caller_that_was_never_allowed_is_told_so_although_its_reads_are_hedged`.
