# A log file that ended inside its header caused a panic

**How it showed.** An export printed nothing. If the file was in a leaver's copy, the server ended at its first scrub after each start.

**Who found it.** An independent model's test, on real processes.

**Cause.** The search for sound batches began after the header, which was beyond the end.

**Fix.** There it finds none.

**Test.** `a_file_that_ends_inside_its_header_is_only_damaged`.

**Cost.** None.
