# After a restart, a delayed flush erases writes that were saved after it was due

**How it showed.** `flush_all 6` was followed by 8 s with all three servers down. All 60 keys that were saved afterwards vanished.

**Who found it.** A review of `67ca83f`, on real processes.

**Cause.** Log time went on from the last entry, so the flush came late by the length of the outage.

**Fix.** [Log time counts an outage](../log-time.md), from the new leader's first entry. If the outage's length is in doubt, the flush spares whatever was stored since it may have been due.

**Test.** `a_flush_that_fell_due_in_a_restart_spares_the_first_write_after_it` and `a_flush_that_fell_due_in_a_power_cut_spares_the_first_write_after_it`, on real processes.
In the simulation, `disks_without_dates_lose_no_key_early_and_no_write_to_a_late_flush` and the search `random_outages_are_counted_although_one_wall_clock_jumps`.

**Cost.** A flush whose time is in doubt looks at every item, and may spare some that were stored before it was really due.
