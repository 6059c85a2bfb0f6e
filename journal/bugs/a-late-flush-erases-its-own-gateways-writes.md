# A late flush erases its own gateway's writes

**How it showed.** A `noreply` flush lay in its socket behind replies that its client had not read. A second later another connection of the same gateway had a value `STORED`. The flush was then read, and erased it. No failure was counted.

**Who found it.** The model that mended [the waits that were not counted](a-late-flush-can-pass-for-a-prompt-one.md), by reading and then on real processes.

**Cause.** A leader refuses an overdue flush if another client has stored since. All of a gateway's connections write as one client.

**Fix.** For each shard, the gateway remembers the last two connections that had a value saved. A flush fails there if another did so over 40 ms after it was due.
The writer could not judge that, since the flush must take the writes that lay ahead of it in its own socket.

**Test.** `a_flush_that_waits_behind_unread_replies_erases_no_later_value_of_its_own_gateway`.

**Cost.** A lock and a reading of the clock for each saved value, which was not measured. A write that is still under way when the flush is read keeps its place ahead of it.
