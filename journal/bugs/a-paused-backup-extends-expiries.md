# A paused backup saved late expiries

**How it showed.** After five pauses of 4 s, 252 of 60,000 restored keys expired about one pause late.

**Who found it.** An independent model's test.

**Cause.** The time that a key had left was added to a clock that was read after the pause.

**Fix.** The clock is read before and after each call. An answer that took over 125 ms is dropped and asked for again, with twice as long each time, up to a second.

**What was rejected.** Counting from before the call, which would end keys early instead.

**Test.** `a_part_of_a_scan_that_comes_too_late_to_be_dated_is_read_again`.

**Cost.** Where every call takes over 125 ms, each part is read two to four times.
