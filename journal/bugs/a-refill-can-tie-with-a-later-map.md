# A refill can tie with a later map

This is open.

**How it showed.** The stewards missed a change of quota that a fourth server got. That server changed its address, and etcd came back empty. A steward then wrote another map with the same version. `cluster status` failed until the next change, though every replica stayed ready.

**Who found it.** An independent model's test.

**Cause.** A steward refills etcd once most servers have answered, and nothing breaks a tie of versions.

**What is left to try.** It could first look up the names of those that are silent. It cannot wait for all, since one may be dead.

**Test.** `etcd_is_not_refilled_at_once_beside_a_server_that_may_have_a_later_map` is expected to fail.
