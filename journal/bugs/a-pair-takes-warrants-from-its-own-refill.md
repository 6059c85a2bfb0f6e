# A pair takes warrants from its own refill

**How it showed.** A pair was cut off and overruled. etcd then came back empty, where only the pair reached it. The pair refilled it, and acknowledged 31 writes of 31.

**Who found it.** A model that tested upgrades and moves of the map, on real processes.

**Cause.** A steward that hears too few servers refills etcd after 5 s, and any map there was a warrant.

**Fix.** A refill [gives no warrant until it has been checked](../one-home.md#what-a-refill-is-worth). `cluster status` says so meanwhile.

**Test.** `a_pair_takes_no_warrant_from_its_own_refill_until_a_recorder_has_been_heard`.

**Cost.** If etcd loses the map while a shard's third and all its recorders are away, its sound pair stops until one is back, or an operator runs `use-etcd`. The head has one more field, which the last release passes over.
