# A stop takes a backlog for a slow path

**How it showed.** A client's fence timed out in an outage of 8 s, with more `noreply` writes behind it than had room. The client kept its end open. A stop just after the outage took 16.6 s.

**Who found it.** Not recorded.

**Cause.** After a hang-up, a gateway waits for a silence of twice the time that the acknowledgement took. It looked for that only when the socket was empty, so the whole outage passed for the path's delay.

**Fix.** It looks every 50 ms, whatever lies unread. The same stop then took 0.4 s.

A client that is still sending keeps the longer time before it is cut off, since its kernel may have much left.

**Test.** `a_wait_for_room_after_a_hang_up_does_not_put_off_a_stop`.

**What failed.** Closing every such connection after 250 ms of silence [lost writes](a-hang-up-does-not-wait-for-a-window-probe.md). The stop is now quick only if too little lay unread to shut TCP's window, or the client closes.
