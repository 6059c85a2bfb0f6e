# An empty policy emptied every credential

**How it showed.** `secret issue` exited with 0, and the servers could no longer call each other.

**Who found it.** An independent model's test.

**Cause.** A workload that has left the policy loses its keys, and all had.

**Fix.** A policy that lists no caller is refused.

**What was rejected.** Refusing any policy that removes a workload, since that is how rights are revoked.

**Test.** `a_bad_policy_is_refused_and_changes_no_file`.

**Cost.** Everything can no longer be revoked by issuing nothing.
