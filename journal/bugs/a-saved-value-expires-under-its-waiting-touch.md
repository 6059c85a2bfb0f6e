# A saved value expires under its waiting touch

**Open.** A value is saved for 1 s. A `touch` with `noreply` is sent at once, and waits out a cut of 2 s. The value expires meanwhile, and the touch finds nothing, which nobody is told. Likewise a delayed flush that is saved comes, although a `noreply` flush that would put it off is waiting.

**Who found it.** The model that mended [the case in which both writes wait](a-waiting-touch-loses-its-key.md).

**Cause.** The shard knows nothing of a write that is still in a gateway.

**Why it cannot be mended.** Until the cut ends, every server gets the same messages in these two histories:

1. The value is saved for 1 s, and its gateway is cut off for 2 s with the touch in hand.
2. The same, but no touch was sent.

In the second, a read through another gateway at 1.5 s must miss, and an `add` must store. So they do in the first.

Other clients may already have seen the key go, and taken the lock that it was. Bringing it back would be a wrong answer to them, and keeping it while any gateway is silent would stop expiry. Reads are not logged, so a leader cannot bring back only the values that nobody has missed.
The gateway could call a late touch that misses a failure, but it cannot tell an expired key from one that was never there. None of these was built.

**Tests.** `a_saved_value_lives_for_a_touch_that_waits` and `a_saved_flush_is_put_off_by_a_flush_that_waits`.

**Meanwhile.** Ask for a reply, which says whether the touch was in time.
