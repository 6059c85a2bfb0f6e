# One home for each process

## The problem

After `use-etcd`, only a process's follower went to the new etcd. Its warrants, its record and its steward stayed with the old one.
So [a pair stopped](bugs/a-move-stops-a-pair.md), [old disks answered](bugs/a-move-leaves-the-record-behind.md), and [an emptied etcd became a second home](bugs/an-emptied-etcd-becomes-a-second-home.md).

## Options

Only the last was built, so there are no figures for the others.

| option | verdict |
|---|---|
| Each use follows the old etcd's mark by itself. | No. An etcd that comes back empty has lost the mark. |
| A process leaves for good when it sees the mark. | No. An operator may give the move up. |
| A server restarts itself after a move. | No. All would do so at once, and perhaps beside a dead third. |
| A process settles in the new etcd once that shows it the map, and uses it for everything. | Chosen. |

Until it settles, it asks the old etcd first each time, and remembers the mark. It refills no etcd whose mark it has seen, or that its file no longer names.
Stewards now repair in the new etcd without a restart. A server that starts with an old file takes no map until the new etcd has answered.

A move that failed used to open the old etcd again. Once processes settled, that [left two homes](bugs/a-failed-move-leaves-two-homes.md), so it was removed.

## What a refill is worth

A steward refills etcd from its memory, and may be [one of an overruled pair](bugs/a-pair-takes-warrants-from-its-own-refill.md).
Refusing the refill would keep every rebooted server waiting. So each refill is marked `is_unchecked` in the head, and gives no warrant while it is.
A steward clears that by a survey that began after the mark. For each shard, it must hear all the replicas or a recorder outside, since `trust` has told those. `use-etcd` clears it too, on the operator's word.

A steward's wait of 5 s before a refill now begins again after a round in which it did not look at etcd. A model that read the code saw that a second loss could otherwise use the first one's wait. That was not shown on real processes.

## What is left

- If the new etcd dies for good, processes that have settled there return to the old one only by a restart.
- A process of `0be6ce6b` records in the old etcd until it restarts, refills without the mark, and drops the mark when it changes the map.
- A process that has seen neither the move nor the new file can refill the old etcd, if that is emptied after it was closed. So can a backup of etcd open it again.
- A recorder that has lost its disk counts as heard. The manual says to let etcd have the latest map before such a server starts.
- A server [records nothing in a new etcd](bugs/a-process-can-miss-a-move.md) until it can log in there. A later start reads the old one too.
- [A copy of etcd's folder](bugs/a-restored-etcd-warrants-an-overruled-pair.md) has no mark, so it gives warrants once a server that was awake has stamped its term. A restored snapshot is noticed, and marked.
- A move does not carry the notes of finished replacements.
