# An export drops entries that a purge was copying when it was killed

**How it showed.** A server was killed while it copied its copies of entries to a new file. An export of its sound folder had 3 of 20 saved values, and failed. The server itself found all 20.

**Who found it.** A tester of the seams between the fixes, on real processes.

**Cause.** The export took the first of the new copies to replace all that followed it.

**Fix.** A copy that is the same as the entry that is there ends nothing. A second tester found that the export still failed for the torn end of the last file of copies. That is now passed over, as a start does.

**Test.** `a_purge_of_copies_that_a_crash_cut_short_hides_none_from_an_export`.

**Cost.** None.
