# A leaver that was only ahead held up `trust`

**How it showed.** A leader died just after a move was agreed, and the newcomer rebooted. No disk was bad. The leaver had four entries that neither member had, so `trust` declined, and asked for that server to be stopped and drained, which would have stopped its other shards.

**Who found it.** The author, in one of four runs of `a_stayer_that_dies_as_the_newcomer_reboots_stops_the_shard_and_loses_nothing` on crowded CPUs.

**Cause.** [The fix for newcomers](trust-passes-over-a-newcomer.md) took any longer log outside the roster for the last copy of a write. That holds for a newcomer, which is sent only what two members have. A leaver is sent entries as early as anyone.

**Fix.** A leaver is passed over if a majority of the members answer with logs that are not known to be damaged or emptied, and the chosen one has all that the leaver knows to be committed. Its copy is set aside, and kept.

**Test.** `a_leaver_that_is_ahead_holds_up_a_choice_only_if_a_member_has_lost_something`.

**Cost.** If a member's disk went back unnoticed as well, `trust --force` gives up the last few writes, which only the leaver's copy in `set-aside/` then has.
