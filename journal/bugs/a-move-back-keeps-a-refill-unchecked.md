# A move back keeps a refill unchecked

**How it showed.** A pair stopped, or stayed stopped, after `use-etcd` had moved the map back to a refilled etcd, or to another name of it.

**Who found it.** A model that tested the change which [gave each process one home](../one-home.md), on real processes.

**Cause.** Closing and opening a home kept its `is_unchecked`.

**Fix.** Both clear it, as `use-etcd` does without a move.

**Test.** `a_move_back_to_a_refilled_etcd_counts_as_its_check`.

**Cost.** None.
