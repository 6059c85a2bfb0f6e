# A stale file leads in a circle

**How it showed.** The map went from A to B, back to A, and on to C. A pair whose files still named B stopped.

**Who found it.** A model that tested the change which [gave each process one home](../one-home.md), on real processes.

**Cause.** At A, a process preferred its file to A's mark, and B sent it back to A.

**Fix.** A search prefers the file only once.

**Test.** `a_process_whose_file_names_a_home_that_was_left_again_follows_the_map`.

**Cost.** None.
