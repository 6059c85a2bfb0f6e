# Restored images ignore the signs of a restore

**How it showed.** A restored pair whose third was long away answered a lost position after 32,768 writes, although it had been warned:
it had refused that very reader before, or its monotonic clock had jumped, or its wall clock had been put right.

**Who found it.** The author, while trying to close [what is left](restored-images-pass-once-their-fork-is-forgotten.md).

**Cause.** Only a writer made a leader pin the entries at which it may have forked.

**Fix.** `store/src/replica/doubts.rs`. A reader that is refused now counts as a writer does, at any replica. While a follower is away or far behind, so does a pause of the leader for a second, and a step forward of its wall clock by as much.
A step may come long after the restore, and only the last 16,384 entries are pinned. Refusing the earlier ones was tried, and [taken back](a-clock-step-refuses-sound-clients.md).

A clock that is slewed, or is never put right, gives no sign. Nor does one that is set before the leader's process starts, or while it does not lead.

**Test.** `restored_images_that_have_turned_a_reader_away_never_answer_it`, `restored_images_whose_clocks_ran_on_*`, `restored_images_whose_clocks_are_soon_put_right_*` and `only_a_step_forward_counts_and_no_stall_does`. No real hypervisor was tried.

**Cost.** One more byte on each message between replicas. A forged token in a read can end a span, as one in a write could: one in ten seconds or 4,096 entries.
