# A saved value expires under its waiting touch

**No server can avoid this, so it is a limit of [the contract for unconfirmed writes](../../docs/promises.md#the-gateway).**

**How it showed.** A value is saved for 1 s. A `touch` with `noreply` is sent at once, and waits out a cut of 2 s. The value expires meanwhile, and the touch finds nothing, which nobody is told. Likewise a delayed flush that is saved comes, although a `noreply` flush that would put it off is waiting.

**Who found it.** The model that mended [the case in which both writes wait](a-waiting-touch-loses-its-key.md).

**Cause.** The shard knows nothing of a write that is still in a gateway.

**Why it cannot be mended.** Until the cut ends, every server gets the same messages in these two histories:

1. The value is saved for 1 s, and its gateway is cut off for 2 s with the touch in hand.
2. The same, but no touch was sent.

In the second, a read through another gateway at 1.5 s must miss, and an `add` must store. So they do in the first.

Other clients may already have seen the key go, and taken the lock that it was. Bringing it back would be a wrong answer to them, and keeping it while any gateway is silent would stop expiry. Reads are not logged, so a leader cannot bring back only the values that nobody has missed.
The gateway could call a late touch that misses a failure, but it cannot tell an expired key from one that was never there. None of these was built.

The same two histories, with a delayed flush in place of the expiry and a second flush in place of the touch, cover the flush. With the touch held in its client's kernel, they cover a single server too.

**The peers.** A value was saved for 3 s and touched at once, and the touch was cut off for 5 s. The value was gone in 3 of 3 runs each with memcached 1.6.18, with twemproxy 0.5.0 in front of it, and with the gateway.

**Tests.** `a_saved_value_expires_on_time_and_for_good_though_a_touch_waits` and `a_saved_flush_comes_on_time_and_for_good_though_a_flush_that_would_put_it_off_waits`.

**What a client can do.** Ask for a reply, which says whether the touch was in time.
