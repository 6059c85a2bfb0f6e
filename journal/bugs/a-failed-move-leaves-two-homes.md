# A failed move leaves two homes

**How it showed.** The new etcd stored the map, but its answer to `use-etcd` was lost. `drain` then hung. After two servers had restarted, `trust` succeeded in the old etcd, while the overruled pair served on the new one's warrants. Conversely, a move from an empty etcd to a full one left the empty one closed.

**Who found it.** A model that tested the change which [gave each process one home](../one-home.md), on real processes.

**Cause.** After any failure the command opened the old etcd again, if that had had a map. But running nodes had settled in the new one.

**Fix.** The command never opens it again, and says how to finish the move or give it up. Before it closes anything, it checks that the new etcd takes writes and would accept the map. Opening it only if no write can have arrived was rejected: a second command may be finishing the same move.

**Test.** `a_move_whose_answer_is_lost_leaves_one_home`, `no_home_is_closed_for_an_etcd_that_takes_no_writes`.

**Cost.** If the new etcd fails in the middle of a move, the map takes no change and etcd gives no warrant until an operator acts.
