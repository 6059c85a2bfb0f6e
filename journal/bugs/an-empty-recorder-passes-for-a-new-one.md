# An empty recorder passes for a new one

It is fixed in part.

**How it showed.** Of four servers, two came back on old disks, and the third had missed the writes. The recorder had a new disk, and the map file as it was before `oncue cluster found`. 30 of 30 keys read old values, at `0be6ce6b` too.

**Who found it.** A model that tested the fixes to the stewards' record on real processes.

**Cause.** An empty folder counts as [a loss of records](the-stewards-record-has-holes.md) only if the map at the start is founded.

**Fix.** While its own map is not founded, a recorder vouches for no shard that the asker knows to be founded, unless it has a record of it.

**What is left.** Once it is given the founded map, it vouches again, as does the empty recorder of an imported cluster.
To note the loss for good at the first such question would stop a new cluster whose holders get the founded map before its recorder does. A whole fix needs the founding to mark each recorder's folder. That has not been tried.

**Tests.** `an_empty_recorder_with_a_map_from_before_the_founding_vouches_for_nothing` passes. `an_empty_recorder_that_is_given_the_founded_map_late_vouches_for_nothing` is expected to fail.

**Cost.** A shard that is founded within seconds of its servers' start can wait until one of its recorders has the founded map too.
