# Packets stayed small long after their path had healed

**How it showed.** Under 20 large calls a second, most runs missed a try of a larger size, and two stayed small for over 22 s.

**Who found it.** A model that tested real processes against the promises.

**Cause.** A lane that is behind ignores probes. The large one followed a burst and was ignored, and the small one was echoed, which counts against the size.

**Fix.** The lane remembers the large probe, and echoes it if it echoes the small one of its round. To echo every probe would [feed an overload](../path-mtu.md).

**Test.** `a_healed_path_is_found_by_a_lane_that_is_behind_for_the_large_probe_and_not_for_the_small` fails without the fix. It was not run again on real processes.

**Cost.** 24 bytes a session.
