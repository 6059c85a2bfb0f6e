# A hang-up does not wait for a window probe

**How it showed.** In an outage of 3.5 s, a client sent a fence and 399 `noreply` sets of 5,000 bytes, and closed. The path to it dropped packets for 0.5 s as the store came back. 191 to 361 sets were lost.

**Who found it.** A model that tested the gateway on real processes.

**Cause.** The client's kernel missed the opening of TCP's window, and had backed off to seconds between its probes. The gateway closed after 250 ms of silence. Before [the fix of a slow stop](a-stop-takes-a-backlog-for-a-slow-path.md) it had waited long enough by accident, unless the window shut only after the hang-up.

**Fix.** Whenever the socket runs empty after a hang-up, the gateway allows 250 ms and twice the time for which input can have lain in it, also before the hang-up. Under 1 KiB shuts no window, and under 250 ms brings no backoff, so neither counts. The same cases lose none. A connection also stays open while its socket has input of which Tokio has not heard.

**Tests.** `writes_that_come_late_after_a_shut_window_are_taken_after_a_hang_up`, `patience_follows_a_window_that_shut_before_or_after_the_hang_up` and `a_window_that_keeps_shutting_puts_off_a_close_by_only_a_minute`.

**Cost.** If such a client keeps its end open, a stop just after an outage takes twice as long as that did: 16.9 s after one of 8 s, against 0.3 s if it has closed. After one of 35 s it gives up at 60 s, and exits with an error although nothing was lost. A slow stop is better than a loss.

**What is left.** A path that stays down for over half as long as the window was shut can lose the next probe too, and [outlast the wait](a-dead-path-outlasts-a-hang-up.md).
