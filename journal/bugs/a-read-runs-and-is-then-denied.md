# A read can run, and then end as denied

This is open.

**How it shows.** While the policy changed every 0.4 s and one datagram in 15 was lost, 21 reads ran and ended as `Denied`, which says that a call has not run. No write did so.

**Who found it.** A model that tested names and credentials.

**Cause.** The read runs while its caller is listed. Its answer is lost, or it is hedged, and its next attempt meets the new policy. No handler runs for a workload that is not listed. A write gets a second attempt only if the first cannot have run.

**Fix.** None was built. A caller cannot tell whether a silent attempt ran. To end such reads as `Busy` would hide the policy from a caller that is truly denied, whenever its first replica is slow or dead.

**Test.** `a_read_that_ran_before_its_caller_was_revoked_does_not_end_as_denied`.
