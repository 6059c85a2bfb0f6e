# An unanswered closing gets wrong advice

**How it showed.** The answer to closing the old etcd was lost. `use-etcd` failed, and said how to leave that etcd as it was. But it was closed, and a pair stopped, in 2 runs of 2.

**Who found it.** A model that tested the fixes of [moves of the map](../one-home.md), on real processes.

**Cause.** The advice took a failed call for one that had changed nothing.

**Fix.** It says that the old etcd may be closed, and to run the command again. The pair stops until then, as after [any move that fails halfway](a-failed-move-leaves-two-homes.md).

**Test.** `a_move_whose_closing_goes_unanswered_is_to_be_run_again`.

**Cost.** None.
