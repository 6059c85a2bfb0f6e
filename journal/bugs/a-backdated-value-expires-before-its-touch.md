# A backdated value expires before its touch

**How it showed.** Behind a full backlog, in an outage of 8 s, a client sent `set k 0 4 noreply`, and a second later `touch k 600 noreply`. Up to 20 of 20 such values were gone afterwards. Nothing was counted, and a fence succeeded. With no fault, one load lost 2 of 4,000 sets of 1 s that were touched at once. No release had it.

**Who found it.** An independent model's test of the fix for [a time to live that restarts](a-write-without-room-restarts-its-time-to-live.md).

**Cause.** That fix took a write's wait in the socket from its expiry. The store's writer keeps a value alive for a later `touch` only if that has been read, so the set left with no time while its `touch` lay unread. This was foreseen, and wrongly taken for a loss that a write with room could suffer too.

**Fix.** The dating is removed, and the older bug is open again. Its page has the options.

**Test.** `a_value_that_lies_unread_lives_for_the_touch_that_was_sent_in_time`.

**Cost.** A value outlives its time by as long as it lay unread.
