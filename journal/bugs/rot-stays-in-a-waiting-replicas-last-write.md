# Rot stayed in the last write of a replica that waits

**How it showed.** A server restarted beside two dead ones, and a byte of its last write rotted. Nine scrubs found it and none mended it. An export lacked the key.

**Who found it.** An independent model's test, on real processes.

**Cause.** The saved commit index lags, so the replica does not know that this write was committed, and no snapshot may cover it. The new log is copied from the old one, and so cannot be made.

**Fix.** If a shard's log is still unreadable after its snapshot, the scrub has the replica save all its unapplied entries again. The library ends a log at whatever is appended, so they are one batch, in turn with the replica's other saves.

**An option that was turned down.** The scrub could take the entries from memory as it copies the log. But a new leader may have replaced them by then.

**Test.** `a_scrub_mends_the_last_write_of_a_replica_that_waits_for_its_admission`.

**Cost.** One more flush, and only after such damage.
