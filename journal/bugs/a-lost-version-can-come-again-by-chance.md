# A lost version can come again by chance

This is open. One part of it cannot be mended, and the other is a trade-off.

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

## After a forced recovery: a trade-off

`trust` and `found --force` raise the epoch's number in the map, and each epoch skips 2²⁶ versions. So no version comes again unless the lost part had used more: 67 million writes, or 32 to 64 changes of leader in a young shard. The number is memory that the lost log cannot have had, so beyond that a server could do better. Every way that was found costs more than it saves. None was built.

| option | what it costs |
|---|---|
| The epoch's number in the upper bits | Exact. But meta-memcache reads a version of over 32 bits as none, and then writes with no condition. One `trust` would make each of its `cas` a `set`, for good. |
| The wall clock in the upper bits | The same, from the first write. Skips of up to 2³⁶ were tried, and did that. |
| A lane for each epoch: the odd numbers for the first, half of the rest for the second, and so on | Exact. But 32 bits then last for 2 billion writes in the first epoch, 130 million in the fifth and 4 million in the tenth. The tenth's leaders skip up to 2²⁶ each, to keep today's odds. |
| A fixed number of lanes, used in turn | Exact only for as many epochs, and divides what 32 bits hold by that number. |
| Give meta clients the low 32 bits of a wide version | They would meet a repeat after 2³² writes with no fault at all. Gateways of the last release would still hand out the whole. |
| A leader uses no more than 2²⁶ beyond what all three replicas have | Writes stop while a replica is away for long, and an empty disk that is trusted still knows nothing. |
| Recorders hold a ceiling, which leaders raise ahead of use, and `trust` begins above it | Exact while a quorum of recorders survives, at no cost in bits. It needs four servers and a new record, and is the one to try next. |

Without such a record, no rule is both exact and keeps a log within 32 bits for over two billion writes. The trusted replica cannot tell a lost part that wrote nothing from one that wrote that many, and two such logs do not fit below 2³² together.

**Checked.** A model that wrote neither argument found the first to be a proof, and the second a trade-off, which so stays listed.

**The chance.** A stale `cas` matches at most once in 2¹⁶, and once in 2²¹ in a young shard. It takes a loss of saved writes first.

**Tests.** `a_log_that_has_gone_back_takes_no_stale_cas_whatever_its_leader_draws` is expected to fail. `random_forced_recoveries_give_only_versions_above_those_that_they_give_up` searches what is exact, and the combined search checks that no two saved writes of a durable shard have one version.
