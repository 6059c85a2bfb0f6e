# A leaver that was only ahead held up `trust`

**How it showed.** A leader died just after a move was agreed, and the newcomer rebooted. No disk was bad. The leaver had four entries that neither member had, so `trust` declined, and asked for that server to be stopped and drained, which would have stopped its other shards.

**Who found it.** The author, in one of four runs of `a_stayer_that_dies_as_the_newcomer_reboots_stops_the_shard_and_loses_nothing` on crowded CPUs.

**Cause.** [The fix for newcomers](trust-passes-over-a-newcomer.md) took any longer log outside the roster for the last copy of a write. That holds for a newcomer, which is sent only what two members have. A leaver is sent entries as early as anyone.

**First fix.** A leaver was passed over if a majority of the members answered with logs that were not known to be damaged or emptied. If a member's disk had gone back unnoticed, or was half refilled, that gave up the last few writes.

**Fix.** The chosen replica [copies the leaver's last entries](../joining-an-epoch.md) before it begins the epoch.

**Test.** `a_leaver_that_is_ahead_gives_its_last_entries_or_holds_up_the_choice`, `the_last_writes_of_a_leaver_are_copied_only_once_an_epoch_is_awaited`.

**Cost.** `trust` fails if the two cannot reach each other, and the shard stays stopped until it is run again.
