# An outage that clocks disagree on blurred a delayed flush

**How it showed.** A flush was due in 10 s when all servers rebooted. Two came back at once, one with its wall clock a minute ahead. A value that was stored then outlived the flush. It was shown on a shard's state, and not on real servers.

**Who found it.** It was a stated cost of [counting outages](../log-time.md#a-flush-whose-time-is-in-doubt).

**Cause.** The two servers have the same disks and clocks in these two histories:

1. The outage took no time, and one clock has jumped a minute ahead. The flush is yet to come, and must take the value.
2. The outage took a minute, and the other clock has been set back by that. The flush was due before the value was saved, and must spare it.

The shard spared it, since the other mistake would lose a saved write. That took a value or a miss for the only answers.

**Fix.** [A read of such a value fails](../doubtful-values.md#a-flush-in-doubt), which is right in both histories, until the key is set, deleted or flushed, or expires.

**Tests.** `a_flush_in_doubt_takes_a_value_that_was_stored_before_it_was_due`, `a_value_that_a_flush_leaves_in_doubt_fails_reads_and_counts_until_it_is_set_or_deleted`, and the searches `random_outages_are_counted_although_one_wall_clock_jumps` and `any_mix_of_faults_commands_caches_and_clients_breaks_no_promise`.

**Cost.** In the second history, saved values cannot be read. A shard with one replica has only one clock, so after each reboot with a flush pending, that is every value stored until the flush comes.

## What is left: a value that goes early by a message's delay

Each change of leader sets log time back by a message's delay, and a replica that is down misses that. If its estimate is the lowest after a reboot, later values go early by those delays. That takes three faults: the replica was down, a second has a clock that is ahead, and the third has no date. The promises state it.

1. The absent replica missed a change of leader that lost 5 ms, and the other clock is a minute ahead.
2. It missed one that lost nothing, and the other clock is a minute and 5 ms ahead.

Both give the same two estimates, and nobody has measured the loss, since a leader knows only when a reading arrived. No bound on it holds either, so no set of doubtful values can be named.
The outage could go uncounted instead, which would make every value late by its whole length. That was not chosen.

A model that did not write this found it to be a proof that a value is early in one history or late in the other. The choice of early is the promise's limit.
