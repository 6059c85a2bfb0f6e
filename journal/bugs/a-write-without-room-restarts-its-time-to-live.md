# A write without room restarts its time to live

**Mended for the wait in the gateway's socket behind a full backlog, and open for waits that the gateway does not see.**

**How it showed.** In an outage with a full backlog, a `noreply` set of 4 s was read 8.1 s after it was sent, with all 4 s left.

**Who found it.** An independent model's test.

**Cause.** A write's wait counted from when it started. Only flushes were dated by their arrival.

**Fix.** While a connection is left unread for want of room, it notes how many bytes its socket has received, and when the last came. It keeps one such mark for each 250 ms. A `noreply` or quiet write counts from the first mark that covers it, which is never too early. A Unix time stays as it is.

**Options that were not built.**

- The socket's last arrival alone, as for a flush: a client that keeps sending would keep renewing every time to live.
- The earliest that a write can have come: values would expire early.
- Using the new date to order a write against an overdue delayed flush: that flush's own date can be too late, so it would erase a value that was sent after it was due. That order still goes by when the write was read.

**Tests.** `a_time_to_live_counts_from_when_its_write_came_to_a_socket_that_is_left_unread`, `a_date_is_never_early_and_little_late_whether_input_trickles_or_pauses` and `an_overdue_flush_passes_no_write_that_was_read_after_it_was_due`.

**Cost.** Up to 4 KiB for a connection that is held back, and two system calls for each write that was. Such a value can now [expire ahead of a `touch`](a-saved-value-expires-under-its-waiting-touch.md) that is still unread behind it, as one that had room could.

**What is left.** A wait in the client's own kernel, or while the gateway is paused, is not counted. Over TLS a write is dated with the few kilobytes that were decrypted together with it. `a_time_to_live_counts_from_when_its_write_was_sent_though_no_socket_shows_that` is expected to fail.
