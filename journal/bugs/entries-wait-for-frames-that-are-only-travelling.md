# On a long path, entries wait for frames that are only travelling

**How it showed.** At a simulated round trip of 2 ms, 40 to 55% of writes were saved within 10 ms, where `98c567c` saved 63 to 69%, and one or two of some 180 timed out. That is over six seeds.
The test of that case passed at its own seed by 1%, until a few more bytes in a message tipped it.

**Who found it.** The seeded simulation, in a test that was already there.

**Cause.** [The fix for a flood](write-flood-collapses.md) has a small frame wait while earlier ones are on their way, since a receiver that is short of cores would only queue it. It took the time on the path for such a queue.

**Fix.** A link remembers its quickest delivery, and the first two of those do not count as waiting. The same seeds now give 60 to 67%, and no timeout.

**Test.** `on_a_long_path_no_envelope_waits_for_frames_that_are_only_travelling`, and `a_write_over_a_long_round_trip_*` as it was.

**Cost.** A link to a flooded server sends small frames freely for two round trips before it holds any back. That was not measured on real servers.
