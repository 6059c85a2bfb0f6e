# Recent releases of etcd refuse oncue's user two calls

**How it showed.** By reading. etcd's `key.go` lets only root compact from 3.4.42, 3.5.28 and 3.6.9. Its `maintenance.go` lets only root see the status in 3.4.42 to 3.4.45, 3.5.28 to 3.5.31 and 3.6.0 to 3.6.11. Both were checked at the tags on each side of those bounds. Without the first, etcd fills up. Without the second, [the check for a restored etcd](a-restored-etcd-warrants-an-overruled-pair.md) silently lost the log's index, and passed a snapshot with the same members and term.

**Who found it.** A model that reviewed the design.

**Cause.** A refused status was taken for one with nothing to say.

**Fix.** An etcd that hides its status gives no warrants. `use-etcd`, the stewards' logs and `cluster status` say so, if the cluster has only three servers. `use-etcd` also tries a compaction of a revision that is yet to come, and says if that is denied. oncue cannot see whether etcd compacts by itself, so the manual makes that a step. `use-etcd` does not refuse either case, since it is also how an emptied etcd gets its map back. The index is in etcd's `/metrics` too, but that may be closed or on another port.

**Test.** `an_etcd_that_hides_its_status_gives_no_warrant_and_the_operator_is_told`, through a proxy that refuses both calls. No such release of etcd was run.

**Cost.** With one of those releases and three servers, a shard that lacks a replica stops once it pauses for 3 s, until the user is root or etcd is upgraded.
