# An empty recorder passes for a new one

**How it showed.** Of four servers, two came back on old disks, and the third had missed the writes. The recorder had a new disk, and the map file as it was before `oncue cluster found`. 30 of 30 keys read old values, at `0be6ce6b` too.

**Who found it.** A model that tested the fixes to the stewards' record on real processes.

**Cause.** An empty folder counted as [a loss of records](the-stewards-record-has-holes.md) only if the map at the start was founded. That of an imported cluster never is.

**First fix.** A recorder vouched for no founded shard while its own map was not founded. It vouched again once it was given the founded map.
To note the loss for good at the first such question would have stopped a new cluster whose holders get the founded map before its recorder does.

**Fix.** Every empty folder is a loss, whatever its map says. A `found` that finds every shard of the map new first tells each active server so, and waits until that is on its disk. An import writes an empty file of records. Both rules that guessed from the map are gone.

The rule for etcd had a fault of its own, which a model met in the mixed fault test. The folders of a new cluster could still note a loss after `found`, so a power cut just after `cache add` stopped that cache for good.

**Tests.** `a_power_cut_just_after_a_cache_is_added_to_a_new_cluster_stops_no_shard`, `an_empty_recorder_that_is_given_the_founded_map_late_vouches_for_nothing`, `the_empty_recorder_of_an_imported_cluster_vouches_for_nothing` and `only_the_founding_tells_an_empty_folder_that_it_has_lost_no_records`. The model is `recorders_stop_old_disks_whatever_they_lose_and_each_weaker_rule_fails`.

**Cost.** The first `found` takes up to a quarter of a second more. If the command is of an earlier release, the recorders vouch only after their first round, so a power cut within that second needs an operator. So does a shard whose only recorders hold no replica, if an earlier release imported them and they have never started.

## The shards that the empty server held

An empty recorder no longer vouches for the shards that it recorded. But the same faults still give old values among four servers: 47 of 60 keys in one run. Three quarters of the shards have a replica on the empty server, and **for those no rule can do better with a map file**. The reader is a client that has seen nothing before.

1. s2 crashes. At noon the power fails for s0, s1 and s3. At one all four boot, and s3 has lost its disk.
2. s2 crashes. At noon the disks of s0 and s1 are copied, in one instant. The three save more writes, and the power fails. The copies are put back, and s3 has lost its disk. At one all four boot.

At one, every disk has the same bytes in both, no memory has survived, and the clocks read the same. So any rule acts alike in both.
In the second history the writes had to be saved, since only one server was dead. In the first, a shard on s3 has met a power cut and lost one disk, after which it is promised to go on. So in the second it gives old values. Another model checked this proof, and agreed.

A rule could refuse every shard whenever any disk comes back empty after a power cut. That gives up the promise, in the commonest way to lose a disk.
The shards that s3 only recorded do stop in both histories, until an operator acts. That is [the cost](the-stewards-record-has-holes.md) of the fix above.

This is [the proof for three servers](three-servers-forget-what-only-two-knew.md) with one more: all that ran during the writes have gone back, and only one of them shows it. It takes three bad disks and a dead server. A fifth server that runs meanwhile, and keeps its disk, holds or records every shard and stops it.

**With the map in etcd it is a trade-off.** etcd outlives the disks, and could be told of every shard all the time. It is told only of shards that lack a replica, [to keep its history small](three-servers-forget-what-only-two-knew.md).

**Test.** The contract is `three_bad_disks_of_four_serve_what_their_copies_had_and_a_fifth_server_stops_them`.
