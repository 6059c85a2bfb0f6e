# A flush that the disk undoes passes unnoticed

**How it showed.** One server stalled, the other two saved a write, and the power failed. One log came back without its last 2 ms, and the other disk came back empty. The shard went on, and the key read its old value. `67ca83f` had stopped the shard.

**Who found it.** A model that tried the admitted limits of `0be6ce6b` on real processes.

**Cause.** To [save a flush](../one-flush.md), the stamp was allowed to lag by 100 ms. A disk that undoes a flush leaves filler where the batch was, so only the stamp's count can show the loss.

**Fix.** The stamp is flushed before every acknowledgement again, and its thread is gone. The filler stays, since it makes the log's own flush cheaper, and a start still reads the lagging stamps that `0be6ce6b` left.

**The option that was not taken.** A disk with an open stamp could count as doubtful beside a lost one. That keeps the single flush, but stops sound shards after a power cut with one lost disk.

**Tests.** `a_flush_that_the_disk_undoes_is_noticed_as_soon_as_it_is_reported` and `no_flush_is_reported_before_the_stamp_has_it`.

**Cost.** It was not measured again. Dropping that flush had taken a lone write from about 1,280 µs to 1,040, and 128 writers from 36,000 writes a second to 46,000.
