# A leaver's copy is deleted although its log forked within a span

**How it showed.** By reading, and then in the simulation, where two restored images answered the read by which a scrub asks whether they have all of a leaver's copy. It had saved writes that they had lost.

**Who found it.** Not recorded.

**Cause.** That read checked only the span of the copy's last entry, and [images go on in their span](restored-images-pass-within-their-span.md).

**Fix.** Each replica must remember the hash of that very entry. A move pins the 4,096 entries before it, so a sound copy still goes, however busy its shard has been since.

**Test.** `restored_images_never_vouch_for_a_leavers_copy_of_the_other_log` and `a_sound_leavers_copy_is_vouched_for_long_after_its_move`.

**Cost.** A sound copy whose last entry is no longer remembered, as after eight more moves of a busy shard, stays until an operator discards it.
