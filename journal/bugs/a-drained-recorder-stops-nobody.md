# A drained recorder stops nobody

**How it showed.** After a power cut, a shard with two old disks waited for its only recorder. That was drained, as the status advised, and then booted. Fifteen seconds later 30 of 30 keys still read old values, at `0be6ce6b` too.

**Who found it.** A model that tested the fixes to the stewards' record on real processes.

**Cause.** A drained server is no recorder, so it made no rounds, and the replicas' roll call was over.

**Fix.** A drained server shows its records to each holder, until that has answered once. It asks for no new ones. The status that advises a drain now names the risk.
To keep it a recorder would have the shard wait for it, which the drain is meant to end.

**Test.** `a_drained_recorder_that_returns_stops_the_old_disks_that_went_on`.

**Cost.** One call to each holder after a drain, and after each start of a drained server.

**What is left.** Between the drain and its return, old disks answer, since [nobody who runs knows better](one-absent-server-stops-the-fleet.md).
