# A flush's arrival is taken for one moment

**How it showed.** In three ways, each after a pause of the gateway, and each since [its time in a socket was counted](a-late-flush-can-pass-for-a-prompt-one.md):

1. Behind 900 new connections, `flush_all noreply` and `quit` erased a value that was saved a second later, 4 times in 4.
2. `flush_all 4 noreply` and `mn`, sent 50 ms before the pause ended, failed because of a value that was saved before they were sent.
3. With no such value that flush ran at once, so values went early, and those stored within its delay stayed.

**Who found it.** An independent model's test found the first two. The third had been written down as a cost, and a model that read that took it for a wrong answer.

**Cause.** A flush with input behind it was given the earliest time that it could have come, for its delay as well as its lateness. That time was also too late for a connection that was accepted, or woken, over 20 ms after the pause.

**Fix.** An arrival is an interval. A delay counts from its end, and lateness from its start.

| bound | where it comes from |
|---|---|
| The end. | The kernel's time of the socket's last segment. |
| The start, for a new connection. | The kernel's age of the socket, which covers the wait to be accepted and TLS's handshake. It stands until the kernel itself says that the socket is empty. |
| The start, after a pause. | The last beat before it. A pause now lasts until a new socket has been reported ready, and so all those before it. |
| The start, if one segment has come since the socket was empty. | The end. A connection counts one segment for each time that it empties its socket, and takes the kernel's count when its check of the peer finds it empty. |

| weighed, and not built | why |
|---|---|
| Judging no flush whose delay is still running. | It would erase what others saved in the pause, after it was due. |
| Dating a connection from when the queue of the listener was last empty. | The kernel's age is closer, and needs no state. |
| Asking for the count of segments whenever a socket is empty. | That is a system call for each request. |

**Tests.** `a_flush_that_waits_behind_a_crowd_to_be_accepted_erases_no_later_value`, `a_pause_fails_no_flush_for_a_value_that_is_known_to_be_older`, `a_pause_brings_no_delayed_flush_forward` and `a_second_pause_does_not_hide_the_first`.

**Cost.** A few system calls for each new connection and each flush, and two for each check of a peer. They were not measured.
Among several unread segments, a flush still fails for a value that may be older than it, and a delayed one [can be late](a-late-flush-can-pass-for-a-prompt-one.md), as it was in `0be6ce6b`.

**Since then.** Only a flush with no delay is dated by its socket. [A delay counts from the read](a-value-escapes-a-waiting-delayed-flush.md#in-the-socket).
