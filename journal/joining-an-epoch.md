# Joining an epoch without giving up a copy

## The problem

`trust` makes one replica's log the start of a new epoch. At `67ca83f` every other replica set its data aside as soon as it heard the chosen one, and was then filled from nothing.
Three faults came of that, and of `trust` not knowing where an epoch began.

- [One lost disk during the refill](bugs/trust-leaves-one-copy.md) made 34 of 90 saved keys misses.
- A second `trust` [could not order](bugs/trust-prefers-a-half-filled-replica.md) a half-filled or damaged log of the new epoch and an intact one of the old. Two exceptions in `epochs::choose` guessed, and each guess lost writes in some case.
- A third exception [passed over an outgoing replica](bugs/a-leaver-that-is-ahead-holds-up-trust.md) that was only a little ahead, which is wrong if a member's disk has gone back unnoticed.

## Ordering logs across epochs

| option | verdict |
|---|---|
| Store a list of each epoch's parent, index and hash | Not built. It needs a bound, a new stored field that is written with every flush, and a way to reach a half-filled replica before the entries do. |
| Give each epoch its own range of terms | **Chosen.** Epoch *n* counts from (*n* − 1) × 2³², so every entry says in which epoch it was written, and Raft's own order of logs is the order of ancestry. |

A shard that was never trusted pays nothing for the terms. After a `trust`, a term takes five bytes in place of one or two.

Logs of format 11 counted their terms straight on. A replica whose saved term is below its epoch's range must be of that format. It remembers that epoch's number, and tells its peers, which costs one byte on each message and each flush.
For such entries, `trust` declines a log only if it is behind under every reading. Otherwise it accepts either, and names the other. The old rule declined a half-filled log here, which is the guess that lost later writes when terms overlapped.
The first election after the upgrade moves into the epoch's range, so the doubt returns only if a log is cut back to before the upgrade.

## Keeping the copy

| option | verdict |
|---|---|
| Join at once, and put off only the clearing of the disk | Not built. The running replica would be empty, so `trust` could not choose it without a restart, and its votes would have nowhere to be saved. |
| Join with the old log, and let Raft mend it | Not built. Raft cannot take back what is applied, and an overruled log may be longer than the chosen one. |
| Stay in the old epoch until the new log is known to continue this one, or a whole snapshot has come | **Chosen.** Until then `trust` sees the replica just as it was. |

The chosen replica cannot be elected until a peer has joined, so it sends the snapshot before it leads. A snapshot has only what is applied, and the last entries of the chosen log may be saved writes. So `trust` commits the whole chosen log.

Always sending a snapshot would have been one path and not two. But the usual `trust`, of two sound replicas beside a dead one, would then need the memory for two copies and the time to send one. With the test for a prefix it moves no keys at all.

A replica that has no memory for a second copy waits, and says so. It gives up its copy first only if the new epoch has committed an entry, since two other disks have then held the replacement.

## The outgoing replica's last entries

| option | verdict |
|---|---|
| Let `trust` choose the outgoing replica | Not built. It would have to come back into a configuration that has ruled it out for good. |
| Have members copy such entries whenever they have no leader | Not built. An old disk is recognised by its short log, so this would hide it from a recovery election. |
| Copy them once the operator has taken the new epoch | **Chosen.** The member is out of the old epoch by then. |

`trust` then changes the map twice: first the epoch, and after the copy the move, since the outgoing replica's server sets its data aside as soon as the map cancels that.
A replica keeps only the end of its log in memory. If that does not reach back to the chosen log, `trust` still declines, and says how to export the keys.

## How it was checked

`the_chosen_disk_can_be_lost_at_any_moment_of_the_new_epoch` empties the chosen disk at 120 moments, with a prefix and without one, and in half of the runs cuts the peer's power too.
`random_faults_lose_nothing_when_the_best_of_two_good_disks_is_trusted` begins epochs in the midst of the simulation's random faults, and demands every saved write at the end.
