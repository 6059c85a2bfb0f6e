# A value escapes a waiting delayed flush

This is open.

**How it showed.** `flush_all 2` and then a `set`, both with `noreply`, waited for 3 s. The value stayed. It would have been erased had both run when they were sent, or both when they were saved.

**Who found it.** An independent model's test.

**Cause.** The flush's wait is taken from its delay, so it runs at once, and before the `set`.

**What is left to try.** The flush could move behind the waiting writes that were sent before it was due. Keeping its whole delay would instead erase what others save meanwhile.

**Test.** `a_waiting_delayed_flush_erases_the_value_that_was_sent_within_its_delay` is expected to fail.
