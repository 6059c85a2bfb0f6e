# A session that had long left a shard alone was refused, though nothing was lost

**How it showed.** By reading. A session or a token whose position was from before a shard's last 4,096 spans got only errors from it, until a new session was made. That took about 2,000 changes of leader, or half a day of a follower that kept failing. No answer was wrong.

**Who found it.** A review of the limits that the promises had gained.

**Cause.** A replica [checks each position against its log](a-position-is-answered-from-another-log.md), and remembered only so many spans, since it copied the whole list for each new one.

**Fix.** The list is kept in shared blocks, and holds 262,144 spans. That is an election every minute for three months, or a month of a follower that keeps failing. Beyond that the position still gets an error, which is a stated limit.

Two ways to have no limit at all were considered, and not built.

- To believe what cannot be checked would let a false log answer once it had outlasted the position. [No bounded memory can check them all](../restored-images.md#what-no-replica-can-tell).
- A span's name could carry a tag that changes only when a replica restarts, so that only the tags need be kept. But restored images of memory never restart, so their lost positions would pass.

**Test.** `a_sound_position_is_held_however_many_spans_have_followed` passes the old limit, and `what_is_too_old_to_check_is_not_believed` checks every position on both sides of the new one.

**Cost.** Each election takes 32 bytes of a replica's memory, up to 4 MiB, and about 16 bytes of each snapshot.
