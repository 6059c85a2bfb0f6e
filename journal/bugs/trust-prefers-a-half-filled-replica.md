# `trust` refused an intact replica for one that was half filled

**How it showed.** With one server away, a replica was trusted. Its disk was lost while it refilled the second, and the third came back. `trust` declined the third, which had 1,499 keys, and named the second, which had 68. Up to 1,478 of 1,500 saved keys were then only in `set-aside/`.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** Any entry of a later epoch outranked every log of an earlier one, although it may be only the start of that very log.

**Fix.** The epoch of a replica that was still being filled does not count against a longer log of no earlier term.
At first that held for a damaged disk too, and by term alone. A tester who attacked it then lost 1,900 writes of the later epoch to a disk that had been given up, since the terms of two epochs can overlap.
Another then lost 1,478 to a log that rot had cut back to before its epoch. No status tells those two cases apart, so beside a damaged log either it or a longer one may be trusted, and `trust` names any replica that has more keys.

**What is open.** An operator who names the damaged replica is not refused: in the last audit that left 1,432 of 1,500 keys only in `set-aside/`. Refusing either one was tried, and each lost writes in the other case.
To tell them apart, a replica would have to record where in the log its epoch began, which is a new disk format. `a_log_that_damage_has_cut_back_to_before_its_epoch_is_not_trusted_over_an_intact_one` is expected to fail.

**Test.** `a_half_filled_replica_of_a_later_epoch_is_not_trusted_over_an_intact_one`.

**Cost.** If the terms do overlap, a longer log of the earlier epoch is preferred to a half-filled one that has some later writes. Beside a damaged log, the operator must choose. Either way the other is set aside, and kept.
