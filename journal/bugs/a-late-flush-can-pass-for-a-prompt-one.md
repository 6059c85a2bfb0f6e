# A late flush can pass for a prompt one

**Mended from the gateway's socket onwards. A flush that is held up before that, or whose delay begins late, is a limit of [the contract for unconfirmed writes](../../docs/promises.md#the-gateway).** A `noreply` flush could erase what was saved after it was due, since a leader [refused that](a-waiting-flush-erases-later-writes.md) only if the flush said that it was overdue.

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

## A flush that is held up on its way

These two histories give every gateway and server the same bytes at the same times:

1. A client sends `flush_all noreply` at 0 s, and its own kernel, a proxy or the network holds it until 2 s. Another client saves `k` at 1 s.
2. The other client saves `k` at 1 s. The first sends the flush at 2 s, and it arrives at once.

`k` should stay in the first, and must go in the second. The protocol has no time of sending, and a proxy sends the bytes anew, so TCP's own stamps say nothing either. A server that runs the flush in the second erases `k` in the first.
Only refusing every such flush avoids that. A prototype did so, and was not taken: pymemcache's plain `flush_all()` would then do nothing, unnoticed.

**The peer.** With the flush's segment dropped for a second, memcached 1.6.18 erased the later value in 3 of 3 runs, as the gateway did.

**Test.** `a_flush_that_is_held_up_on_its_way_runs_when_it_arrives_and_before_its_fence_is_answered`.

## A delay that begins late

A gateway is paused from 0 s to 5 s. Two segments come, at 0 s and at 4 s, and hold `mn`, `flush_all 3 noreply` and `mn`. Another client saves `k` at 6 s.

1. The flush is in the first segment, and so was meant to come at 3 s.
2. The flush is in the second segment, and so was meant to come at 7 s.

The kernel joins the segments and dates only the last, so the gateway reads the same bytes with the same date in both. `k` should stay in the first, and must go in the second. The two histories of the last section, with a delay added, show the same with no pause at all.

The gateway counts the delay from when it reads the flush, as memcached does, so here the flush comes at 8 s. It is never early, and it is late by as long as it lay unread.
Where the socket holds one segment the kernel does date the flush, so there the rule is a choice. `0d5881fc` used that date, and [values then escaped the flush](a-value-escapes-a-waiting-delayed-flush.md). No client could count on the date, since no client knows whether its flush was held up before the socket.

**The peer.** Paused for 4 s behind `flush_all 3 noreply`, memcached erased a value that was saved 1.5 s after the flush was meant to come in 2 of 6 runs, and in 4 of 6 in an earlier trial. In the other runs it presumably read the flush before it had moved its own clock on. The gateway erased it in 3 of 3.

**Tests.** `a_delayed_flush_that_waits_in_a_busy_socket_is_due_that_long_after_it_is_read` and `a_flushs_delay_counts_from_when_it_is_read`.

**What a client can do.** Ask for a reply. A flush that has said `OK` is in the log, and one that has failed is not sent again.

**Since then.** A delayed flush that may have lain unread for 200 ms fails, which is right in both histories. The values that it would have erased stay, and its connection is closed. Where one segment dates it, that date decides.
The test is `a_delayed_flush_that_waits_in_a_busy_socket_fails_and_erases_no_later_value`. The cost is that such a flush fails after a pause even if nobody else writes: what it could wrongly erase is stored only later.
