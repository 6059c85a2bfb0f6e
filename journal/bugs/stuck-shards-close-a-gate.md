# Stuck shards closed their server's gate to its healthy ones

**How it showed.** On a simulated clock, five shards of a live server took writes and answered none. At 30 to 3,000 writes a second in all, only 21 to 63% of the
writes to its other shards were saved, for as long as that lasted. Without [gates](../../docs/control.md#concurrency-limits-for-writes) all were. With patient callers one stuck shard was enough.

**Who found it.** Not recorded.

**Cause.** A silence counted as time in a queue unless some answer had come meanwhile, and with sparse writes none had. The silence of a second shard then took the window
under one, and the stuck shards' attempts kept it there.

**Fix.** A gate remembers which shards have been silent since their last save. Once another shard's write has been saved without meeting a queue, their further silences
are their own: they are not measured, and they widen the window that they fill. Until then, a shard that has not been silent may pass a nearly closed gate, if the last answer met no queue.

**Test.** `nor_do_many_stuck_shards_on_a_server_whose_other_writes_are_sparse`.

**Cost.** In the simulated flood of 300 callers just past capacity, 3.4 writes in 1,000 time out where 2.4 did. With fewer callers nothing changed. It was not measured on real processes.

**Since then,** stuck shards [have places of their own](stuck-shards-hold-a-gates-places.md), and do not widen the window.
