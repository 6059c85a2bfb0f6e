# Rot is never mended in a replica that waits for its admission

**How it showed.** A server rebooted beside a dead one, so its replicas waited, with all their keys in memory. A byte of its log rotted. Six scrubs found it, none mended it, and an export lacked a key.

**Who found it.** A model that tested `0be6ce6b` on real processes.

**Cause.** The scrub mends a log by having snapshots take the place of its entries, and only an admitted replica saved one.

**Fix.** A waiting replica saves one when it is asked to, if its disk is whole and holds no snapshot that is ahead of its memory or of an earlier epoch. All that it has applied is committed. The scrub waits for that snapshot too.

**Test.** `a_scrub_mends_the_log_of_a_replica_that_waits_for_its_admission`.

**Cost.** The scrub waits a second for each replica that declines.

**What is left.** Rot in an entry that is not known to be committed stays until the replica is admitted. So does rot in a replica whose disk was already damaged at its start.
