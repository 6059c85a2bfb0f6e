# A path that becomes both longer and lossy sheds pages

**How it showed.** On real processes and an idle link, a relay began to add 10 ms to the round trip and to lose 4% of datagrams. A caller refused half of its calls for 18 s. `0d5881fc` answered them all.

**Who found it.** A test of [congestion control](../congestion-control.md#reordering-and-light-callers) on bad paths.

**Cause.** The added delay counts as a standing queue until the old least round trip is forgotten, which takes 10 to 20 s. Loss behind such a queue begins the loop, if jitter makes the queue seem to grow or a second server loses too. Shedding lowers neither the delay nor the loss, and the loop does not notice.

**Fix.** A delay that comes all at once and then grows by less than half is a *step*. Its jitter no longer passes for a queue that grows, so one path sheds nothing. And a step that stands for 250 ms becomes the path's own round trip.
A queue that the callers had filled would have halved by then. So if paths to several servers change together, pages can still be shed until the step is learned. A full buffer that is sampled seldom looks just the same at first.

**What we did not build.** Learning any delay that stands for 250 ms: the loop holds a queue at its target for as long as an overload lasts, so the target would ratchet up until the buffer overflowed.

**Test.** `a_path_that_becomes_both_longer_and_lossy_sheds_nothing`, `a_step_that_stays_is_soon_the_paths_own_and_a_queue_that_filled_is_not`.
