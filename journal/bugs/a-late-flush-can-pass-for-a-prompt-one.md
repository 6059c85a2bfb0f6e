# A late flush can pass for a prompt one

**Mended from the gateway's socket onwards, and open before that and for a delay in a busy socket.** A `noreply` flush could erase what was saved after it was due, since a leader [refused that](a-waiting-flush-erases-later-writes.md) only if the flush said that it was overdue.

**Who found it.** The model that built that refusal, from its limits.

| the wait that was missed | the fix | tests |
|---|---|---|
| Time for which the network held an attempt. | The leader refuses a flush's first attempt with a *stamp*, which is its log time. It takes only an attempt whose stamp is under 40 ms old, and adds that age to the wait. | `a_flush_that_the_network_holds_back_erases_no_later_value`, `a_flush_whose_stamped_attempt_is_held_back_erases_no_later_value` |
| The first 100 ms. | A flush is judged however short its wait, once an attempt has gone unanswered. Any other is judged after 40 ms, which is what one with a reply has, and [three round trips](a-slow-path-fails-prompt-flushes.md). | `a_flush_that_waits_for_under_100_ms_erases_no_later_value`, `a_flush_that_outlasts_the_shortest_cut_erases_no_later_value` |
| Time in an unread socket, until its last byte came. | A connection notes how much had come by when. A beat every 20 ms shows when the whole gateway was paused. A flush is [judged from the earliest](a-flushs-arrival-is-taken-for-one-moment.md) that it can have come. | `a_flush_that_waits_in_a_busy_socket_erases_no_later_value`, `a_socket_that_is_never_empty_has_input_little_older_than_its_backlog` |

A fixed limit on a stamp's age would never let a flush through a slow path, and it would hold up its shard's writes for a minute. So the limit grows with each stale stamp in a row, as `a_flush_gets_through_a_path_that_is_always_slow` shows.

The stamp goes in bytes that `0be6ce6b` does not read, so no number of the wire or the format changes. A leader that still runs that release judges no flush.

| weighed, and not built | why |
|---|---|
| A flush that spares what was saved after it was due. | It needs a new format, and looks at every item on the engine's thread. It must also take its own client's earlier writes, which are saved after it was due. |
| Judging every flush. | Each is a little overdue, so nearly all would fail where others write. |
| The kernel's time of arrival for each read. | The kernel joins the segments that wait. |
| Counting from when the socket was last empty. | A client that never pauses would have its delayed flushes run at once. |

**Cost.** Such a flush takes one more round trip, with no disk in it. Where others store, it now fails after a shorter fault. With none, 158 of 158 lone flushes ran beside a busy writer on loopback, both before and after. Behind 1,000 `noreply` sets on a busy machine, 35 of 50 failed, against 11 of 50 before.
A gateway wakes 50 more times a second, and asks the size of a backlog up to every 10 ms.

**What cannot be mended.** These two histories give every gateway and server the same bytes at the same times:

1. A client sends the flush at 0 s, and its own kernel, a proxy or the network holds it until 2 s. Another saves `k` at 1 s.
2. The other saves `k` at 1 s. The client sends the flush at 2 s, and it arrives at once.

`k` should stay in the first, and must go in the second. The protocol has no time of sending. The test is `a_flush_that_is_held_up_before_any_gateway_has_it_erases_no_later_value`.
So no client can count on a `noreply` flush to have landed, and the 40 ms, or a pause of under 50 ms that the beat misses, take no such assurance away.

The same holds inside a socket. Two segments come at 0 s and 4 s, while the gateway is paused, and hold `mn`, `flush_all 3 noreply` and `mn`. It cannot tell which had the flush, so that is due at 3 s or at 7 s. It runs it at 7 s, and a value that is saved at 5 s goes either way.
The test is `a_delayed_flush_that_waits_in_a_busy_socket_erases_nothing_that_is_saved_after_it_was_due`. Its flush is first in the socket, which does not help, since the kernel does not date the first segment. Failing every such flush would spare the value, but would fail them where nobody stores too.

**Meanwhile.** Ask for a reply. A flush that has said `OK` is in the log, and one that has failed is not sent again.
