# A late flush erases its own gateway's writes

**How it showed.** A `noreply` flush lay in its socket behind replies that its client had not read. A second later another connection of the same gateway had a value `STORED`. The flush was then read, and erased it. No failure was counted.

**Who found it.** The model that mended [the waits that were not counted](a-late-flush-can-pass-for-a-prompt-one.md), by reading and then on real processes.

**Cause.** A leader refuses an overdue flush if another client has stored since. All of a gateway's connections write as one client.

**Fix.** For each shard, the gateway remembers the last two connections that started to store a value. A flush fails there if another did so over 40 ms after it was due. It holds that shard's lock from the check until it has its place, so no write slips between.
The writer could not judge that, since the flush must take the writes that lay ahead of it in its own socket.

**What failed.** The first fix noted a write once it was saved. After a pause both are read together, and the write is still under way. An independent model's test lost a `set` that way 8 times in 10, though it was sent a second after the flush.

**Tests.** `a_flush_that_waits_behind_unread_replies_erases_no_later_value_of_its_own_gateway` and `a_paused_gateways_flush_erases_no_later_write_of_its_other_connections`.

**Cost.** A lock and a reading of the clock for each such write, which was not measured. A write counts even if it stores nothing in the end, or lay in its socket from before the flush.
