# A backup dropped an empty value that was being recached

**How it showed.** An empty value that was read with `mg … R` was not in the next backup. Exports did the same.

**Who found it.** An independent model's test.

**Cause.** A lease is an empty, claimed value with no flags, and so was this.

**Fix.** An empty value that is claimed after it was stored gets a bit that says so. Snapshots keep it above the marks, where the release before ignores it.

**What was rejected.** Marking leases instead: those in existing snapshots would turn into values.

**Test.** `an_empty_value_that_is_claimed_is_told_from_a_lease`.

**Cost.** Versions have 51 bits in place of 52. A replica that runs the release before, or has such a value from one of its snapshots, still cannot tell until the key is stored again.
