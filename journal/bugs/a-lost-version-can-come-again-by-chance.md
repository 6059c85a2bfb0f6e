# A lost version can come again by chance

It is fixed for a forced recovery wherever a recorder, etcd or a replica knows how far the lost log came. The rest is open. Where every disk and the map go back, the chance can only be made smaller. A forced recovery with no record has an option left to try.

**How it showed.** Two logs begin from one state, and each stores one value. For one of the two million skips that the second's leader can draw, both values have the same version. A `cas` from the lost log then matches.

**Who found it.** It was the stated cost of [keeping versions within 32 bits](versions-outgrow-32-bits.md).

**Cause.** A client keeps a version for as long as it likes, and sends only that number. A log that has gone back does not know which numbers its lost part gave out.

## When nothing remembers: no server can tell

All the disks, the recorders' too, and the map are put back from copies, as [the manual](../../docs/backup.md#copies-of-data-folders) describes. A client sets `k`, and the shard gives it a version *v*, by any rule. A `cas` of `k` with *v* follows.

1. The `cas` is from that client. It must be stored.
2. Before the copies were put back, a client set `k` to another value, and was given *v*. The `cas` is from that client, and must be refused.

The servers have the same disks, map and requests in both. The second history can happen, since the lost log began from the very same state, and followed the same rule. A rule that draws at random can draw the same twice.
A rule that reads the wall clock can read the same twice, since a clock may be wrong, and goes back with a machine's image. So the chance can be made small, and not zero. That holds for versions of any width.

memcached has the same with no copies: it counts from 1 again at each start.

## After a forced recovery

`trust` and `found --force` raise the epoch's number in the map, and each epoch skips 2²⁶ versions. So no version comes again unless the lost part had used more: 67 million writes, or 32 to 64 changes of leader in a young shard. The number is memory that the lost log cannot have had, so beyond that a server could do better. These ways were not built, except the fifth, which came [later and for another bug](many-epochs-widen-versions.md).

| option | what it costs |
|---|---|
| The epoch's number in the upper bits | Exact. But meta-memcache reads a version of over 32 bits as none, and then writes with no condition. One `trust` would make each of its `cas` a `set`, for good. |
| The wall clock in the upper bits | The same, from the first write. Skips of up to 2³⁶ were tried, and did that. |
| A lane for each epoch: the odd numbers for the first, half of the rest for the second, and so on | Exact. But 32 bits then last for 2 billion writes in the first epoch, 130 million in the fifth and 4 million in the tenth. The tenth's leaders skip up to 2²⁶ each, to keep today's odds. |
| A fixed number of lanes, used in turn | Exact only for as many epochs, and divides what 32 bits hold by that number. |
| Give meta clients the low 32 bits of a wide version | They would meet a repeat after 2³² writes with no fault at all. Gateways of the last release would still hand out the whole. |
| A leader uses no more than 2²⁶ beyond what all three replicas have | Writes stop while a replica is away for long, and an empty disk that is trusted still knows nothing. |
| Recorders hold a ceiling, which leaders raise ahead of use | Exact. But writes would wait for a recorder, and stop without one. |

**Fix.** Recorders keep each shard's highest version beside its checkpoint. With under six servers, etcd keeps it too, rounded up to a multiple of 2²⁴. The command asks those and every replica, and raises the epoch's *number* so far that the chosen log's usual skips end at least 2²⁵ above the highest. So no entry, order or snapshot has changed, and the map remembers the result. A replica of 0.2.0 skips as far.

The margin is for the record's lag of a few seconds. A lost log passes it only with 33 million writes, or 16 changes of leader at the very least, after its last record. A whole 2²⁶ was tried on paper first, but would have spent two numbers on every loss, and so 32 bits twice as fast. Numbers are skipped only up to 24,576, which is a loss of over a trillion writes, since later epochs are short.

**Three servers with a map file have no such record.** Take a third replica that dies at noon, and a pair whose disks are destroyed a day later, having saved nothing in one history and two billion writes in the other. All that is left is the same in both. So there no rule is both exact and keeps a log within 32 bits, since two such logs do not fit below 2³² together.

**Left to try.** From format 14 a log need not stay within 32 bits, since meta clients get a version modulo 2³² − 1. So a forced epoch could skip far more there. That would leave text and binary clients no match, and meta clients about one in four billion. It was not built.

**Cost.** `trust` and `found --force` ask every server once more, and fail if one has fallen silent since their survey. A recorder's round has about 15 bytes more for each shard beyond 2²⁵ versions. Writes pay nothing. After a large loss, versions pass 32 bits as soon as the lost log's would have.

**Checked.** A model that wrote neither argument found the first to be a proof, and the second a trade-off. That was before the fix.

**The chance.** A stale `cas` matches at most once in 2¹⁶, and once in 2²¹ in a young shard. It takes a loss of saved writes first.

**Tests.** `a_log_that_has_gone_back_takes_no_stale_cas_whatever_its_leader_draws` is expected to fail. The fix has `a_forced_recovery_gives_no_version_that_a_recorder_has_seen`, `among_three_servers_a_forced_recovery_gives_no_version_that_etcd_has_seen` and `a_forced_epoch_begins_above_the_recorded_versions_of_many_lost_leaders`. Half of the combined search's seeds skip numbers. `random_forced_recoveries_give_only_versions_above_those_that_they_give_up` searches what is exact, and the combined search checks that no two saved writes of a durable shard have one version.
