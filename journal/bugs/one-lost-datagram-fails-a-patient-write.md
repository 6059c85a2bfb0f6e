# One lost datagram failed a patient write

**How it showed.** A write with 15 s timed out after 231 ms, without having run.

**Who found it.** The review of `98c567c`.

**Cause.** Its method was slow, so it was probed late. By then a later call had been forgotten, which raised the watermark past it.

**Fix.** A session remembers the last 64 runs of attempts that it has never had, and those pass the watermark.

**Test.** `a_write_with_a_long_deadline_outlives_one_lost_datagram` and `no_attempt_that_has_been_here_is_in_a_gap`.

**Cost.** Up to 2 KiB for a session that has met loss.
