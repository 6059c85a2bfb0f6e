# A recorder forgets an epoch that it could not save

**How it showed.** With etcd and four servers, a pair was cut off, and the recorder's disk was full. `trust` passed on the third replica. The recorder then restarted without etcd, and reached only the pair. That acknowledged 28 writes of 31, and gave 3 overwritten values of 3.

**Who found it.** A model that tested [warrants](../warrants.md) suspected it from the code. We then showed it on real processes, in two network namespaces.

**Cause.** `trust` waited until each recorder named the new epoch, which it does from memory. A map is saved later, and not at all on a full disk. After a proved restart the recorder took its saved map for complete, and gave warrants by it.

**Fix.** `trust` also waits until each recorder reports a saved map that has the epoch. Servers already report that digest for the stewards. After 15 s it fails, names the recorder, and leaves the shard stopped.

**What was weighed.** A recorder could remove its mark of completeness before it uses a map that it has not saved. That needs a flush on a disk that may hang, and every change of the map would cost it its word for a while.
Three attempts to show the bug failed first. The server gave up its spare file, which made room, and a killed etcd's socket still delivered the new map to the pair.

**Test.** `trust_waits_until_a_recorder_has_saved_its_epoch`.

**Cost.** A recorder whose disk is full or hung holds up `trust` and `found --force` until it is mended or drained.
