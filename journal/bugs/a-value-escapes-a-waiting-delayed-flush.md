# A value escapes a waiting delayed flush

This is mended for writes that the gateway has read, and open for those that it has not.

**How it showed.** `flush_all 2` and then a `set`, both with `noreply`, waited for 3 s. The value stayed. It would have been erased had both run when they were sent, or both when they were saved.

**Who found it.** An independent model's test.

**Cause.** The flush's wait is taken from its delay, so it runs at once, and before the `set`.

**Fix.** When a flush falls due while it waits, the writer moves it behind the last waiting write that was sent before then. It passes no later write, and no other flush. If an attempt at it may have run, an empty request settles that first.

Keeping its whole delay would erase what others save meanwhile. Dropping the doomed writes would lose them if the flush then failed, or had run in time and been replaced through another gateway. Neither was built.

**Tests.** `a_waiting_delayed_flush_erases_the_value_that_was_sent_within_its_delay` and `a_flush_that_falls_due_while_it_waits_runs_where_it_was_due`.

**Cost.** The flush comes later by the time that those writes take, for which they can be read.

**What is left.** A write that is read only after the flush was due counts as sent then. After a pause the gateway often cannot tell, since the kernel dates only the last byte in a socket.
The delay counts from that byte. If even that came in time it could, but the flush would have to wait for input that is yet to be read, which may be a fence or a read that waits for the flush. That was not built.
`a_delayed_flush_that_waits_in_its_socket_erases_the_value_that_was_sent_within_its_delay` is expected to fail.
