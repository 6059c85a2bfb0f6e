# A power cut just after a founding stops a shard

**How it showed.** `a_client_whose_map_names_no_founding_keeps_to_the_one_that_answered_it` failed in 2 runs of 8 on crowded CPUs. It stopped all servers a moment after a founding, and a shard that it had not used then waited for `oncue shard trust`. Nothing had been saved there.

**Who found it.** A test that failed now and then.

**Cause.** A founding returns once each shard's first replica has its epoch. The other two have empty disks until the shard has formed, and after a restart they count as lost.

**Fix.** **It is open.** A founding that waits for its shards to form is untried. That test is about something else, so it now waits for them itself.

**Test.** `a_power_cut_just_after_a_founding_stops_no_shard`, which is expected to fail at times.

**Cost.** None yet.
