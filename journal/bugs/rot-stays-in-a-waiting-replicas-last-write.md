# Rot stays in the last write of a replica that waits

**How it showed.** A server restarted beside two dead ones, and a byte of its last write rotted. Nine scrubs found it and none mended it. An export lacked the key.

**Who found it.** An independent model's test, on real processes.

**Cause.** The saved commit index lags, so the replica does not know that this write was committed, and no snapshot may cover it. The new log is copied from the old one, and so cannot be made.

**This is open.** The replica has the entry in memory, and could save it again. That was not built: the library ends a log at whatever is appended, so it would have to be one batch with all later entries, in turn with the replica's other saves.

**Test.** `a_scrub_mends_the_last_write_of_a_replica_that_waits_for_its_admission`, which is expected to fail.
