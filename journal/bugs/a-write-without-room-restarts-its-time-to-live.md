# A write without room restarts its time to live

**No server can avoid this, so it is a limit of [the contract for unconfirmed writes](../../docs/promises.md#the-gateway).** A fix for a part of it was built and undone, since it lost live values.

**How it showed.** In an outage with a full backlog, a `noreply` set of 4 s was read 8.1 s after it was sent, with all 4 s left.

**Who found it.** An independent model's test.

**Cause.** A write's wait counts from when it is read. Only flushes with no delay are dated by their arrival. A wait in the client's own kernel, or while the gateway is paused, is not counted either.

**The fix that failed.** While a connection was left unread for want of room, it noted how many bytes its socket had received, and when the last came, once for each 250 ms. A write counted from the first such mark that covered it. The dates were right: none of 180 values expired early, though over TLS they were up to 3.1 s late. But [a value then expired ahead of a `touch` that was still unread](a-backdated-value-expires-before-its-touch.md). A value that is lost is worse than one that stays too long.

**Options that were not built.**

- The socket's last arrival alone, as for a flush: a client that keeps sending would keep renewing every time to live.
- The earliest that a write can have come: values would expire early.
- The same dates, while keeping a value alive until all the input that came within its time has been read. The expiry would have to be shortened by a second write, and a `touch` in the client's kernel would still be missed.

**Why it cannot be mended.** These two histories give the gateway the same bytes at the same times:

1. A client sends a `noreply` value for 4 s at 0 s. Its own kernel, a proxy or the network holds it until 6 s.
2. The client sends it at 6 s, and it arrives at once.

A read at 7 s should miss in the first, and must hit in the second. The protocol has no time of sending, so a server that is right in the second is wrong in the first.

For the wait in the gateway's own socket, take a pause from 0 s to 6 s in which two segments come, at 0 s and at 5.9 s. The kernel dates only the last, so the value's being in the first looks the same as its being in the second.
Only a write in a socket's one segment, or in a socket that a running gateway watches, can be dated. That part is a choice: the fix above dated those, and lost live values. No client could count on it either, since a gateway that stops reading shuts TCP's window, and the rest then waits in the client's kernel.

**The peers.** Each was paused for 6 s behind a value for 4 s, which was read 1.5 s later. It was still there in 5 of 6 runs with memcached 1.6.18 (1 of 6 in an earlier trial), in 3 of 3 with twemproxy 0.5.0, and in 3 of 3 with the gateway.

**Test.** `a_time_to_live_counts_from_when_its_write_is_read_and_a_unix_time_stays_a_date`.

**What a client can do.** Give a Unix time, which no wait moves.
