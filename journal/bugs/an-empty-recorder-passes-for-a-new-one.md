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

**What it does not cover.** The empty server also held shards. For those it is one lost replica, beside an old one and one that missed the writes, and their only recorder is old too. That is [two bad disks with nobody outside](three-servers-forget-what-only-two-knew.md): every disk is as after a power cut with one lost disk, which a shard must survive.
