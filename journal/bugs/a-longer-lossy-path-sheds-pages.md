# A path that becomes both longer and lossy sheds pages

This is open.

**How it showed.** On real processes and an idle link, a relay began to add 10 ms to the round trip and to lose 4% of datagrams. A caller refused half of its calls for 18 s. `0d5881fc` answered them all.

**Who found it.** A test of [congestion control](../congestion-control.md#reordering-and-light-callers) on bad paths.

**Cause.** The added delay counts as a standing queue until the old least round trip is forgotten, which takes 10 to 20 s. Loss behind such a queue begins the loop, if jitter makes the queue seem to grow or a second server loses too. Shedding lowers neither the delay nor the loss, and the loop does not notice.

**What might mend it.** Take a delay that stays while most pages are shed for the path's own. Another protocol's queue looks the same.

**Test.** `a_path_that_becomes_both_longer_and_lossy_sheds_nothing`.
