# Crossing moves leave two homes

**How it showed.** After a move from A to B, one `use-etcd` moved the map back while another took a file that still named A to B. Both succeeded, and both homes took changes, at 4 of 16 offsets between their starts.

**Who found it.** A model that tested the fixes of [moves of the map](../one-home.md), on real processes.

**Cause.** The move back closes B before it opens A. Meanwhile each names the other, so the second command takes that for its own move, interrupted, and opens B.

**Options.** It is open, and neither was built. Refusing homes that name each other would also refuse the repetition of an interrupted move back, which looks the same, and leave no home open. Closings could be numbered, so that only a later one opens a home again. That adds a field to the head.

**Test.** `a_move_back_that_crosses_a_repeated_move_leaves_one_home` is expected to fail.
