# A session that has long left a shard alone is refused, though nothing was lost

**How it showed.** By reading. A session or a token whose position is from before a shard's last 4,096 spans gets only errors from it, until a new session is made. That takes about 2,000 changes of leader, or half a day of a follower that keeps failing. No answer is wrong.

**Who found it.** A review of the limits that the promises had gained.

**Cause.** A replica [checks each position against its log](a-position-is-answered-from-another-log.md), and remembers only so many spans. `98c567c` checked nothing, and answered.

**Fix.** **It is open.** To believe what cannot be checked would let a false log answer once it had outlasted the position, and [no bounded memory can check them all](../../docs/promises.md#what-no-replica-can-tell). An error is the lesser harm.
[A gateway reads from every shard each minute](idle-gateway-is-refused-for-good.md), and so never meets it. A program can do the same, or make a new session.

**Test.** `a_sound_position_is_held_however_many_spans_have_followed`, which is expected to fail.

**Cost.** None yet.
