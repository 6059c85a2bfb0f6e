# An export made valid values of stale ones and of leases

**How it showed.** A value that `md … I` had invalidated, and the empty value of a lease, were printed as plain `set`s. Restored, they were fresh hits, and nobody was told to recache them.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** The export dropped a value's marks.

**Fix.** Such values are left out, so their clients get a miss.

**Test.** `an_export_makes_no_valid_value_of_a_stale_one_or_a_lease`.

**Cost.** A restored cache cannot serve a stale value while its next is computed. An empty value with no flags that a client has begun to recache looked like a lease, and was left out too, until [that was mended](a-backup-drops-an-empty-value.md).
