# An undone lease swallows an `add`

**How it showed.** The servers lost each other for 0.3 s. `mg k N30` timed out, and `add k` with `noreply` followed on the same connection. Afterwards the key was missing, in 15 tries of 15.

**Who found it.** A model that tested `0be6ce6b`.

**Cause.** The gateway queued the lease's delete once it had the outcome, and so behind the `add`. That met the lease and stored nothing.

**Fix.** The writer, which keeps the order, now makes the release, and puts it ahead of all that wait. It also stops sending a claim whose deadline has passed, and only asks whether it ran.
This is `Retry::OrRelease`, since a program that uses `OnceInDoubt` is promised its outcome.

Holding later writes in the gateway was not built. It would need a second queue, with the same rules for keys and flushes as the writer's.

**Test.** `a_lease_that_has_timed_out_is_undone_before_later_writes_to_its_key`.

**Cost.** Each claim keeps a copy of its key until it ends.

**A race at the deadline.** If the writer had the reply just before the deadline and the connection only after, the gateway made the release, which a write of that moment could pass.
The writer now leaves a claim's reply under its lock, and a caller whose time is up takes that lock before its last look. So either the client has won, or the writer makes the release.
The test is `a_claim_that_will_not_be_released_has_its_outcome_by_its_deadline`, and the cost is an allocation for each claim.

**What is no bug.** Until its release a lease is real, so another gateway's `add`, or one that was read before the timeout, meets it. A write that has timed out may have run, and in memcached too a lease refuses an `add`.
