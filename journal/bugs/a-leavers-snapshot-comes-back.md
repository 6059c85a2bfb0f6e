# A leaver's snapshot comes back after a power cut

**How it showed.** In its test, a replica left, and its snapshot was deleted. After a power cut on ext4 the file was there again, though the folder no longer named the replica, so nothing would delete it.

**Who found it.** That was not recorded. It was fixed before it had a test or a page.

**Cause.** The deletion was not flushed. The log's next flush goes to blocks that it has zeroed, so it commits nothing else.

**Fix.** `d5a755d` flushes `snapshots/` before the new identity is written.

**Test.** `a_leavers_snapshot_does_not_come_back_after_a_power_cut`, which was added later and fails without that flush.

**Cost.** One more flush for each replica that leaves.
