# A restarted recorder without replicas gives no warrant

**How it showed.** etcd and a shard's third replica were down, and the pair served on its recorder's word. A plain restart of that recorder stopped the shard until etcd was back. `0be6ce6b`, which has no [warrants](../warrants.md), went on.

**Who found it.** A model that tested warrants on real processes.

**Cause.** Without etcd, a recorder's map counts only if its disk is proved not to have gone back. The proof was kept only once some replica had had a term there, so that a start on an empty folder would not void the proof of the disk that belongs there. A server with no replica thus never had one.

**Fix.** A server also keeps the proof once etcd has shown it a founded map that gives it no replica, and after any proved start. A copy of the map does not do, since an old one could lack the server's replicas.

**Test.** `a_recorder_without_replicas_gives_warrants_after_a_restart_but_not_after_a_reboot`.

**Cost.** A server without replicas now writes the same proof as any other. Nothing is added to a call or a write.

**What is left.** After a reboot its disk may be an old copy, from before a `trust`. So it still gives no warrant until it has heard etcd or every server.
