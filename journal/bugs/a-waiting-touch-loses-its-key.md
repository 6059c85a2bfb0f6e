# A waiting touch loses its key

**How it showed.** `set` for 2 s and `touch` for an hour, both with `noreply`, waited for 3 s. The key was then missing, though it would have lived if both had run when sent, or both when saved.

**Who found it.** A model that tested the gateway of `0be6ce6b`.

**Cause.** Each write's wait was taken from its time to live, so the value had expired before the touch that followed it at once.

**Fix.** If a write that could outlast a key's value, such as a `touch` or an `add`, is sent within a waiting value's time, that value gets its whole time from when it is saved, up to the minute for which that write can wait. Any other late value still expires when its caller meant.

Leaving the value one millisecond would do only if both writes shared a request, which large values do not. Sparing every value that has any follower would let a lock that should have ended long ago refuse an `add`. Neither was built.

At first an `append` or an `incr` counted too, and there was no limit of a minute. That made values outlive their expiry for nothing.

**Tests.** `a_late_value_lives_for_the_writes_that_were_sent_in_its_time` and `a_late_expiry_is_put_off_only_for_a_write_that_needs_it`.

**Cost.** Such a value can live longer by its wait. Each `noreply` write with an expiry takes an allocation and an entry in a table, which was not measured. A value that is already saved [can still expire while its touch waits](a-saved-value-expires-under-its-waiting-touch.md).
