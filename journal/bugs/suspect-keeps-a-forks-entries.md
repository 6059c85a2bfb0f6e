# A suspect keeps a fork's entries

**How it showed.** With other timing, `an_old_disk_with_the_latest_term_does_not_win_a_recovery_election` ended with three ready replicas that disagreed on a key.

**Who found it.** The seeded simulation, in a test that was already there.

**Cause.** The replaced pair had led the same term as its successors, and left uncommitted entries in it. Raft takes equal indices and terms for equal logs, so the old disk kept those and applied them.

**Fix.** A replica that is not admitted has its uncommitted entries sent again, and compares their data (`replica/tail.rs`). A snapshot whose last entry has the index and term of one of them was taken on trust until `074f1b83`. Its hash is now compared, and it replaces a log that differs.

**Test.** That test, at its seed 6.

**Cost.** A suspect's uncommitted entries cross the network once more. Not measured.
