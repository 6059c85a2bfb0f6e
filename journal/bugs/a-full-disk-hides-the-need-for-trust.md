# A full disk made `trust` say that a stopped shard could go on

**How it showed.** The copies that three choices had set aside filled a small disk. For the fourth shard `status` advised `trust`, and `trust` said to wait.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** A replica had one problem, and a full disk came first. That one needs no operator, and it also hid a log that differed.

**Fix.** Whether a replica needs an operator, or differs, is worked out apart from its disk's room.

**Test.** `a_full_disk_does_not_hide_that_its_shard_needs_an_operator`.

**Cost.** None.
