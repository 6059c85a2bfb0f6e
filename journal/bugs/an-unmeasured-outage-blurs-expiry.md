# An outage that clocks disagree on blurs expiry

This is open.

**How it showed.** A flush was due in 10 s when all servers rebooted. Two came back at once, one with its wall clock a minute ahead. A value that was stored then outlived the flush. It was shown on a shard's state, and not on real servers.

**Who found it.** It was a stated cost of [counting outages](../log-time.md#a-flush-whose-time-is-in-doubt).

**Cause.** The two servers have the same disks and clocks in these two histories:

1. The outage took no time, and one clock has jumped a minute ahead. The flush is yet to come, and must take the value.
2. The outage took a minute, and the other clock has been set back by that. The flush was due before the value was saved, and must spare it.

The shard spares it, since the other mistake would lose a saved write.

A value can also go early, by a message's delay for each leader that a replica missed, if that replica has the only sound estimate. That follows from the design, and has no test.

**Test.** `a_flush_in_doubt_takes_a_value_that_was_stored_before_it_was_due` is expected to fail.
