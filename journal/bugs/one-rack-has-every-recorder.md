# The loss of one rack of three stops every shard, and nothing had warned

**How it showed.** Three servers in three racks gained two more in the first. The status passed. That rack lost power, and all 12 shards stopped with two replicas each.

**Who found it.** A model that wrote none of the code, on real processes of `78e0a44b`.

**Cause.** Every server outside a shard was in one rack, so no choice of recorders could help. The status ignored domains.

**Fix.** The status fails if one domain has a replica of a shard and too many of its recorders. `config map` and the commands that change the servers warn of it, by the map as it will be once every newcomer has started. A shard that has two replicas in one domain is passed over, since the status names that already.

**Test.** `a_rack_that_has_every_recorder_is_named_by_add_and_by_the_status`.

**Cost.** The status of four servers in three domains now always fails. It was true before that such a cluster does not outlive one of them.
