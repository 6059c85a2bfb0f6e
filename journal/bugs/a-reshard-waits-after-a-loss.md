# A reshard soon after etcd lost its keys left a shard with no host

**Mended.** Now [an operator sets the shard count](../shard-count.md), and the key `lost` is gone: `hosts_that_start_after_a_loss_and_a_drain_get_callers_at_once`. The rest of this page is of `0d5881fc`, whose mechanism has gone with its tests.

**How it showed.** etcd came back empty, and all old hosts returned. Within 20 s, new hosts started and an old one was drained. 73 and 83 reads failed, in 2 runs of 2. It was never released.

**Who found it.** A model that tried to break [the fix of drained spares](a-spare-gives-up-its-division.md), which caused it.

**Cause.** Hosts that start while the key `lost` lasts take no callers until it has gone. The drained host waited only half a second for them.

**Fix.** While `lost` names its division and another is whole, a host puts off its withdrawal. Its lease is renewed meanwhile. The rules that choose the division are unchanged.

**An option that was turned down.** A new host could trust a division that it has seen whole. But a spare can make it whole while a live replica is still unlisted, and draining that spare would again take all callers away for good.

**What is still open.** A host that is drained before the new ones are whole has nobody to wait for. Its shards have no host until `lost` has gone. The new hosts then see the same keys as when a spare has left and its fellows are late. A delay is the lesser harm, since a wrong switch sends writes to the wrong division.

**Test.** `a_host_that_leaves_soon_after_a_loss_stays_until_the_new_ones_can_take_over`. `hosts_that_start_after_a_loss_and_a_drain_get_callers_at_once` is expected to fail.

**Cost.** Each withdrawal reads one more key. While another division waits just after a loss, it takes about 20 s longer, or [up to 60](a-staying-host-leaves-if-etcd-restarts.md), even for a spare, and reads that key four times a second.
