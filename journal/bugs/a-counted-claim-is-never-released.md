# A counted claim is never released

**How it showed.** An `mg` that claimed a stale counter timed out, and another client's `incr` followed it. No later `mg` won.

**Who found it.** A model that tested the gateway of `0be6ce6b`.

**Cause.** A count or a stale refill keeps the claim under a new version, and the release named the old one.

**Fix.** Replicas remember on which version each such claim was won. If a release's claim still stands, the leader logs it with no condition, or with the present version if a write under way could win another claim. A lease that has been refilled is released too.

Naming the claim in the value would need a new format. Having the gateway read the version and release that could end another client's claim, which would then have two winners. Neither was built.

**Test.** `a_release_ends_its_own_claim_under_any_version_and_no_other`.

**Cost.** Up to 1,024 pairs of versions for each replica.

**What is left.** The claim stays if the leader got the counted value in a snapshot, if 1,024 other claims were carried since, or if a count of it is under way together with a lease or a change of leader.
