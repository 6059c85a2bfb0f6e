# Crossing moves leave two homes

**How it showed.** After a move from A to B, one `use-etcd` moved the map back while another took a file that still named A to B. Both succeeded, and both homes took changes, at 4 of 16 offsets between their starts.

**Who found it.** A model that tested the fixes of [moves of the map](../one-home.md), on real processes.

**Cause.** The move back closes B before it opens A. Meanwhile each names the other, so the second command takes that for its own move, interrupted, and opens B.

**Fix.** A closing notes the hash of the head that the next home has at that moment, and can open no other closed head. So of two homes that name each other, only the one that was closed first opens again.
The hash is read between the reading of the old home and the swap that closes it, and a repetition keeps it. That also lets an interrupted move from C back to A be finished after A, B and C, which was refused.

**Options.** Neither of these was built. Refusing homes that name each other would also refuse the repetition of an interrupted move back, and leave no home open. A count of moves would have to outlive refills, and changes by `0be6ce6b`, which drop it.

**Tests.** `a_move_back_that_crosses_a_repeated_move_leaves_one_home`, `an_interrupted_move_back_is_finished_by_its_repetition_and_by_no_other`.

**Cost.** One more call in a move. A closed head has one more field, which `0be6ce6b` passes over, so its commands can still cross.
Two commands that cross between two open or empty homes can close both. Both then fail, and say which key to delete.
