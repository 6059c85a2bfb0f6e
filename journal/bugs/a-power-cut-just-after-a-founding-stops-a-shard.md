# A power cut just after a forced founding stopped a shard

**How it showed.** `a_client_whose_map_names_no_founding_keeps_to_the_one_that_answered_it` failed in 2 runs of 8 on crowded CPUs. It stopped all servers a moment after `found --force`, and a shard then waited for `oncue shard trust`. Nothing had been saved there.

**Who found it.** A test that failed now and then.

**Cause.** `found` waited for new shards to form, but not for those that it began again, since the map has their epochs from the start. Until a shard has formed, two of its disks are empty, and count as lost.

**Fix.** It waits for those too.

**Test.** `a_power_cut_just_after_a_founding_stops_no_shard`. As first written it forced nothing, and so could not show the bug; it now does both. The test that found the bug no longer waits for the shards itself.

**Cost.** `found --force` returns once the shards have formed, and fails if that takes over 30 s.
