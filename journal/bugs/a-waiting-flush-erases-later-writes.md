# A waiting flush erases later writes

**How it showed.** Behind 900 `noreply` sets that a full cache refused, `flush_all 2 noreply` ran 56 s late, and erased 30 of 30 values that another gateway had stored after it was due. A gateway that was cut off for 2 s did the same with a plain `flush_all noreply`.

**Who found it.** Two models that tested `0be6ce6b`.

**Cause.** A writer took a flush's wait from its delay, down to zero, and then sent it as a new one. Nothing told the shard how late it was. A delayed flush also [could not pass refused writes](a-refused-write-holds-up-other-keys.md).

**Fix.** An attempt whose flush is 100 ms overdue says by how much, in bytes after the request, which `0be6ce6b` does not read. Each replica remembers the last five clients that stored a value, and the log times.
The leader refuses the flush as `Overtaken` if another client has stored since it was due, or has a write under way. The gateway then logs and counts it, and closes its connection. If an earlier attempt is in doubt, an empty request under the same ID settles that first.

| option | outcome |
|---|---|
| Have the flush spare the later values. | Not built. It is the better result, but needs a new kind of entry, so it would protect no cluster until its format was raised. |
| Give up every overdue flush. | Not built. A flush would never outlast an outage, even with one gateway. |
| Compare positions at the client. | Not built. An idle client does not know the position at which its flush was due, and elections add entries too. |
| Give the flush's request a short life. | Not built. A client's expiries may not fall, and the shard would forget whether it ran. |

**Tests.** `a_waiting_flush_is_given_up_before_it_erases_a_later_write_of_another_gateway` and `an_overdue_flush_erases_nothing_that_another_client_has_stored_since`.

**Cost.** Where other clients keep writing, a `noreply` flush that waits for over 100 ms fails in that shard, and old values stay until it is sent again.

**In the socket.** At first the wait began when the gateway started the flush, so one that a paused gateway had not read passed for a prompt one. It now begins when the socket's last byte came, which costs a system call for each such flush. The test is `a_flush_that_waits_in_its_socket_erases_no_later_value`.

**Since then.** [More waits are counted](a-late-flush-can-pass-for-a-prompt-one.md), and the 100 ms have become 40.
