# `trust` refused an intact replica for one that was half filled

**How it showed.** With one server away, a replica was trusted. Its disk was lost while it refilled the second, and the third came back. `trust` declined the third, which had 1,499 keys, and named the second, which had 68. Up to 1,478 of 1,500 saved keys were then only in `set-aside/`.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** Any entry of a later epoch outranked every log of an earlier one, although it may be only the start of that very log.

**First fixes.** The epoch of a replica that was still being filled did not count against a longer log of no earlier term.
At first that held for a damaged disk too, and by term alone. A tester who attacked it then lost 1,900 writes of the later epoch to a disk that had been given up, since the terms of two epochs could overlap.
Another then lost 1,478 to a log that rot had cut back to before its epoch. No status told those two cases apart, so `67ca83f` accepted either log beside a damaged one. In one audit that left 1,432 of 1,500 keys only in `set-aside/`.

**Fix.** [Each epoch has its own range of terms](../joining-an-epoch.md), so a log says in which epoch its last entry was written. `trust` goes by that, and has no exceptions.

**Test.** `a_log_that_damage_has_cut_back_to_before_its_epoch_is_not_trusted_over_an_intact_one`, `an_overruled_log_is_not_trusted_over_a_shorter_one_with_later_writes`, `a_log_says_in_which_epoch_it_was_last_written_even_if_damage_cuts_it_back`.

**Cost.** Terms are large numbers after a `trust`. Entries that disk format 11 wrote after a `trust` do not say their epoch. If a damaged or half-filled log ends in one, `trust` accepts either log, and warns of the other.
