# A write without room restarts its time to live

**Open. A fix was built and undone, since it lost live values.**

**How it showed.** In an outage with a full backlog, a `noreply` set of 4 s was read 8.1 s after it was sent, with all 4 s left.

**Who found it.** An independent model's test.

**Cause.** A write's wait counts from when it is read. Only flushes are dated by their arrival. A wait in the client's own kernel, or while the gateway is paused, is not counted either.

**The fix that failed.** While a connection was left unread for want of room, it noted how many bytes its socket had received, and when the last came, once for each 250 ms. A write counted from the first such mark that covered it. The dates were right: none of 180 values expired early, though over TLS they were up to 3.1 s late. But [a value then expired ahead of a `touch` that was still unread](a-backdated-value-expires-before-its-touch.md). A value that is lost is worse than one that stays too long.

**Options that were not built.**

- The socket's last arrival alone, as for a flush: a client that keeps sending would keep renewing every time to live.
- The earliest that a write can have come: values would expire early.
- The same dates, while keeping a value alive until all the input that came within its time has been read. It is the one to try next. The expiry would have to be shortened by a second write, and a `touch` in the client's kernel would still be missed.

**Tests.** `a_time_to_live_counts_from_when_its_write_came_to_a_socket_that_is_left_unread` and `a_time_to_live_counts_from_when_its_write_was_sent_though_no_socket_shows_that` are expected to fail.
