# A pair held a recovery election without a warrant

**How it showed.** After a dead server had been drained, the other two replicas of a shard answered for a moment, although no recorder had given them [a warrant](../warrants.md).

**Who found it.** A model's test of [write-offs](../dead-machines.md) on real processes, before their release.

**Cause.** A replica without a warrant counts no ordinary vote. A recovery election asked for none, since it used to need all three replicas, whose answers are a warrant. A write-off lets two hold it. The winner led until its next beat, up to 40 ms later, and saved writes meanwhile. Both then answered reads for half a second.

That could lose a write. The written-off server returns and is trusted, while the pair is cut off with a map that still has the write-off. The pair's starts were checked with the recorders before that, and their election comes after it, as when they could not hear each other. `trust` has waited for every warrant to end, and yet they acknowledge writes and give old values in the epoch that it overruled. No bad disk is needed.

**Fix.** A replica that lacks a warrant neither stands in a recovery election of two, nor counts a vote in one. Its status says that it has no warrant, and it asks the recorders as any other does.

**Tests.** `a_pair_whose_third_is_written_off_holds_no_recovery_election_without_a_warrant`. In a third of the overruled endings of `any_mix_beside_recorders_stops_an_overruled_pair_and_no_sound_one`, the pair now reboots with the trusted server written off. 21 of its 400 seeds failed before the fix. That search has no check of starts with the recorders, so it tries more than real servers allow.

**Cost.** The election waits for the recorders' answer, which the winner needed within 40 ms anyway.
