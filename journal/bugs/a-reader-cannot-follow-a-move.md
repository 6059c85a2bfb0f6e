# A client that may only read cannot follow a move

**How it showed.** After a move, `use-etcd` with a read-only login failed to update its file, in 2 runs of 2. It was never released.

**Who found it.** A model that tested the fixes of [moves of the map](../one-home.md), on real processes.

**Cause.** It tested that the new etcd takes writes, although it had nothing to write.

**Fix.** It tests that only before it closes the old etcd.

**Test.** `a_file_follows_a_finished_move_without_a_write`.

**Cost.** None.
