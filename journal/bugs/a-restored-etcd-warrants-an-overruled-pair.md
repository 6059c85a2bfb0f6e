# A restored etcd warrants an overruled pair

**How it showed.** etcd was restored from a snapshot that was older than a `trust`. The overruled pair reached only etcd, and gave old values and acknowledged writes for about 6 s, until a steward refilled it. If the other stewards had restarted, that had not ended after 25 s.

**Who found it.** A model that tested the change which [gave each process one home](../one-home.md), on real processes.

**Cause.** The snapshot holds the pair's own map, with no mark of a refill. To a pair that was cut off since the snapshot, it looks like an etcd that has only restarted.

**Options.** It is open, and none of these was built. Refusing an etcd whose cluster id has changed or whose revision has fallen misses a restore with the same members, if the pair saw no later revision. Refusing any etcd after a long silence would stop a sound pair for good after an outage of etcd, which `a_pair_serves_on_the_word_of_etcd_or_of_a_recorder_and_not_without_both` forbids.

**Test.** `an_etcd_that_was_set_back_to_a_pairs_own_map_gives_no_warrant` is expected to fail. It puts the old head back, and restores no snapshot.
