# Two moves at once both succeed

**How it showed.** Two `use-etcd` to different keys gave two homes that both took changes, in 14 tries of 20. `0be6ce6b` does so too.

**Who found it.** A model that tested the change which [gave each process one home](../one-home.md), on real processes.

**Cause.** The one that lost the race to close the old etcd tried again, and overwrote the winner's mark.

**Fix.** Each try refuses a mark that names another home. The write to the new home likewise refuses a mark that has appeared there meanwhile, which no test covers.

**Test.** `of_two_moves_at_once_only_one_succeeds`.

**Cost.** None.
