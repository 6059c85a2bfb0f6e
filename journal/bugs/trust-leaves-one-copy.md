# `trust` left a shard with one copy

**How it showed.** One server was down, and the other two restarted together. The operator ran the `trust` that the manual says loses nothing. The trusted disk was lost 0.3 s later, and the third server came back. After a second `trust`, 34 of 90 saved keys were misses.

**Who found it.** A review of `67ca83f`, on real processes.

**Cause.** The intact second replica set its data aside as soon as it heard of the new epoch, and was only then filled again.

**Fix.** A replica stays in its old epoch, with its data, until the new log is shown to continue its own, or a whole snapshot has come. [The design](../joining-an-epoch.md) has the options.

**Test.** `the_chosen_disk_can_be_lost_at_any_moment_of_the_new_epoch`, and the rest of `simulation/joining.rs`.

**Cost.** A replica whose log is not a prefix holds two copies in memory for a while, as with any snapshot.
