# A value escapes a waiting delayed flush

**How it showed.** `flush_all 2` and then a `set`, both with `noreply`, waited for 3 s. The value stayed. It would have been erased had both run when they were sent, or both when they were saved.

**Who found it.** An independent model's test.

**Cause.** The flush's wait is taken from its delay, so it runs at once, and before the `set`.

**Fix.** When a flush falls due while it waits, the writer moves it behind the last waiting write that was sent before then. It passes no later write, and no other flush. If an attempt at it may have run, an empty request settles that first.

Keeping its whole delay would erase what others save meanwhile. Dropping the doomed writes would lose them if the flush then failed, or had run in time and been replaced through another gateway. Neither was built.

**Tests.** `a_waiting_delayed_flush_erases_the_value_that_was_sent_within_its_delay` and `a_flush_that_falls_due_while_it_waits_runs_where_it_was_due`.

**Cost.** The flush comes later by the time that those writes take, for which they can be read.

## In the socket

**How it showed.** A paused gateway was sent `flush_all 3` and a `set`, both with `noreply`, and went on after 4 s. The value stayed. memcached erased it in 6 of 6 runs.

**Cause.** The flush's delay counted from the socket's last segment, so it was due when it was read. The `set` counted as sent when it was read, and so after the flush.

**Fix.** A delay counts from when the flush is read, as the writes behind it do. Dating those writes by the socket too was not built: it [has lost live values](a-backdated-value-expires-before-its-touch.md).

**Test.** `a_delayed_flush_that_waits_in_its_socket_erases_the_value_that_was_sent_within_its_delay`.

**Cost.** Such a flush [is late by as long as it lay unread](a-late-flush-can-pass-for-a-prompt-one.md#a-delay-that-begins-late). A write that is read later than its flush by over the delay, as behind a full backlog, comes after the flush, as it would had the network held it.

**Since then.** A delayed flush that has lain unread fails, so no fence passes beside the value. `a_delayed_flush_that_waits_in_its_socket_passes_no_fence_beside_a_value_that_escapes_it` shows that.

## Behind a saved flush

A model that wrote none of the code saved `flush_all 2`, and sent a `noreply` set through the same gateway, which was cut off until the flush had come. The value stayed, and its fence passed. A flush that had a delay is now [a rival](../rivals.md) of every late write, so that set fails. The test is `a_delayed_flush_is_a_rival_once_it_is_due_whoever_sent_it`.
