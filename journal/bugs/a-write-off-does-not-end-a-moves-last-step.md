# A write-off does not end the wait in a move's last step

This is open. It costs time, and no data.

**How it showed.** Among five servers 90 ms apart, a shard was moving from s3 to s1. The stayer s4 died, and s1 rebooted. s4 was drained, but s3 and s0, which were whole and had never restarted, said for 110 s that they could not go on without it. Starting s4 ended that in 2.5 s.

**Who found it.** A model that tested write-offs on real processes.

**Cause.** Once the new roster is in a log, a commit needs a majority of the old roster and one of the new. With a stayer dead, the second takes the newcomer. That counts only with the disk which the roster's entry names, and a reboot gives its disk a new name. The winner of a recovery election could then commit nothing, so `does_without` in `write_off.rs` declines the [write-off](../dead-machines.md), and the shard asks for the dead server. A newcomer whose process only restarts [does no better](a-stuck-move-passes-for-catching-up.md). The limit was known when write-offs were built, but the promises did not name it.

**What was weighed.** Neither was built, since each changes who may commit, and must be in the model first.

| option | what is in doubt |
|---|---|
| Let the newcomer count once it has voted in the recovery election. | Its disk may be old, and the written-off server is already the one bad disk. Those two are a majority of the new roster, and may have saved writes alone. |
| Drop the roster's entry, and go on under the old roster. | The entry may have been committed, with the same result. |

**What holds.** Nothing is answered wrongly, and the status names the dead server. Starting that ends the wait. Otherwise the shard needs a forced recovery.

**Tests.** `a_shard_goes_on_without_a_stayer_that_is_written_off_as_a_move_ends` is expected to fail. `a_shard_whose_stayer_dies_as_a_move_ends_goes_on_or_waits_for_just_that_one` checks that the server's return is enough, and passes.
