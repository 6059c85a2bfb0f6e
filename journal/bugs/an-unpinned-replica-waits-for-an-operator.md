# An unpinned replica waits for an operator

This is open.

**How it showed.** A server was killed just as it had saved a snapshot from a leader of `0be6ce6b`. It came back 34,000 entries later, and stopped as diverged. The other two served on. The status offered a choice of either log, though the stopped one lacked 12,000 keys.

**Who found it.** A model that tested [the fix](a-third-gives-up-what-nobody-vouches-for.md) which causes it.

**Cause.** A replica now keeps what it has applied unless its leader vouches for that. A leader remembers the place of a snapshot that it has sent for this purpose, but one of `0be6ce6b` does not.

**What was weighed.** The replica could give its log up beside such a leader, as it used to. Nothing on the wire tells the two releases apart, and the log may be the last copy of saved writes.

No rule is known that tells the two apart once the pin is lost, though that is not proved. `a_whole_log_that_nobody_vouches_for_is_kept_and_stops_only_its_own_replica` builds the very same world as the marked test, and demands the stop, so only one of them can pass. The stop loses no write, so it stays. The manual at first advised trusting a sound replica, which is declined. An empty folder mends it.

**Test.** `a_sound_replica_whose_snapshot_was_never_pinned_rejoins_by_itself` is expected to fail.
