# A late flush can pass for a prompt one

**Open.** A `noreply` flush can erase what another gateway or program has saved after it was due. A leader [refuses that](a-waiting-flush-erases-later-writes.md) only if the flush says that it is overdue.

**Who found it.** The model that built that refusal, from its limits.

| the wait that is missed | why | test |
|---|---|---|
| The first 100 ms. | A flush without a delay is always a little overdue. If that were judged, it would nearly always fail where others write. | `a_flush_that_waits_for_under_100_ms_erases_no_later_value` |
| Time for which the network holds an attempt. | The attempt says how overdue it was when it left. | `a_flush_that_the_network_holds_back_erases_no_later_value` |
| Time in an unread socket, until its last byte came. | The gateway asks the kernel only for that byte's age. | `a_flush_that_waits_in_a_busy_socket_erases_no_later_value` |

A leader that still runs `0be6ce6b` judges no flush.

**What could mend it.** None of these was built.

- A flush that names a log time, and spares what was saved after it, would mend the first two. It needs a new kind of entry, a time for each value, and so a new format. Its client must also know the log's time closely, which an idle one does not.
- An attempt could name the log time after which it is stale. That has the same need, and turns the loss into a refusal.
- A time of arrival with each read would narrow the third, but the kernel joins the segments that wait.

**Meanwhile.** Ask for a reply. A flush that has said `OK` is in the log, and one that has failed is not sent again.
