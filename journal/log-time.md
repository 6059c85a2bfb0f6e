# Log time through an outage

## The problem

Values expire, and delayed flushes come, by *log time*, which a leader writes into each entry. At `67ca83f` it went on from the last entry
whenever no running replica had heard of that entry. With all three servers down for 8 s, a value was read 10.2 s past its Unix time of expiry,
and a `flush_all 6` erased all 60 keys that were saved 4 s or more after it was due. An export brought an expired value back.

We had accepted the lateness, on the ground that only a wall clock could tell an entry's age. That was wrong twice. The monotonic clock outlives a
process, so only a reboot needs a wall clock. And lateness is not harmless, since a late flush erases saved writes.

## Where the time comes from

| option | verdict |
|---|---|
| Log time is the leader's wall clock. | One clock that jumps forward empties a shard. |
| Log time is the median of the wall clocks. | Two clocks that are always wrong, or a jump while one replica is away, expire values early, with no reboot at all. |
| Date the `stamp` file with each batch. | It ties expiry to a second flush, which writes should not need. |
| Log every replica's clock readings, so that an empty disk has a say too. | A reading arrives late, which makes the estimate *early*. Each replica would have to date itself and have that logged in every term. |
| **Each replica dates its own saves**, with its boot's identity, its monotonic clock and its wall clock. | Chosen. The date is in the record that every save writes anyway. Only elapsed times are compared, so wall clocks need not agree. |

Only the last was built. The uptime of a new boot looks like a safe least length for an outage, but it is not: the disk may have moved to another machine.

## One clock for each term

Log time used to stand still while nothing was waiting to expire. So a copy of the leader's clock was good only for one length of the log, and there
were rules for when to send it, when a new leader had to hold it back, and when an entry or a snapshot reset it. Three of those rules were fixes for bugs.

A term's clock now never stands still, so any copy of it is good for any log that ends in that term, and those rules are gone. A copy is the latest time that
was heard, since delay only makes a reading late. That alone would let a follower with a fast crystal run ahead for a whole term. So a copy is
also set back to the best of each eight readings from the leader, which bounds the gain to the drift of about 0.6 s.

## Whom to believe after a reboot

A new leader that has a copy, its own or a peer's, uses no wall clock. Otherwise it sorts the estimates of the replicas that it hears.

| estimates | it goes on from | the truth is at most |
|---|---|---|
| three, of which the lowest is the outlier by over 100 ms | the middle one | the highest |
| any other three, or two | the lowest | the second lowest |
| one or none | its last entry | unknown |

The plain median was our first plan. But a replica that missed the last terms has a clock that is ahead by what those terms lost, usually a message's delay each,
and beside one that has jumped forward it would be the median. Dropping only a clear outlier avoids that.

One case is left. If the only sound estimate is such a replica's, because the third disk is empty or its clock is wrong by about as much, a value can go early
by what those terms lost. A lone replica cannot tell an outage from a jump, so it counts no reboot.

## A flush whose time is in doubt

With two estimates that differ, or with the undated disks of format 11, no choice of time is safe for a flush. The later one may erase keys early, and
the earlier one may erase later writes. The options were:

1. Refuse writes until the flush is surely due. That can take days.
2. Give every item the flush's time as its expiry. That copies the whole shard.
3. Note the last version when the flush *may* be due, and erase up to that version when it *surely* is.

We chose 3. Such a flush looks at every item once, on the engine's thread, and may spare a value that was stored just before it was really due, so [reads of what it spares fail](doubtful-values.md#a-flush-in-doubt).
The leader logs the doubt as a `Gap` entry. Until that is committed it takes no write and shares no clock, since a successor could otherwise inherit the clock without the doubt.

At first the clock was shared only after the entry was applied, and so after the messages that told of its commit. One seed in 12,000 of the search (8071) killed every process in between.
A replica with a wrong wall clock then led beside one peer, with no copy of the clock, and an outage went uncounted. The news of the commit now carries the clock.

## Requests keep a time of their own

A request's expiry, and with it the record that makes it run at most once, also went by log time. Had they counted outages, each idle shard would have cost its
next writer a round trip, and no write could have been tried again after an outage of three seconds. So they go by *request time*, which is log time less
whatever lies over a second past the last applied entry. Each entry has the difference, which is zero in format 11, so old entries replay as they did.

## The first reads after an outage

A replica may answer before the new leader's first timed entry is applied, so a view notes how late it is. It refuses values that are overdue, and takes the lateness off the
times to live that it tells. We first took all of it off. Replicas at one position then differed by a millisecond, and so now and then by a rounded second, which
`random_faults_in_the_midst_of_large_snapshots_leave_the_replicas_alike` caught. Leaving out the first 100 ms failed it too, since an idle shard's entries are 500 ms apart. Lateness now counts only once it is over a second.

## Cost

There is no new flush, message or file. By the encoding, a save has about 35 more bytes, an entry 1 to 6, and an append or a heartbeat about 9.
Their answers have 1, where they had about 10 in a shard with expiring values. Speed was not measured.
