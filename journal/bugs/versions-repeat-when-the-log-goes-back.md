# Versions repeat when the log goes back

**How it showed.** A client held the version of a write that `shard trust` gave up. A later write got the same version, and the client's stale `cas` replaced it.
The same followed `found --force`, and two old disks that nobody noticed.

**Who found it.** The review of `98c567c`.

**Cause.** The counter of versions is part of the state, so it went back with the log.

**Fix.** Before a leader proposes anything, it appends an entry with a random number, which opens a *span* of the log. Applying it skips 2²⁶ versions for each new epoch, and then a random count.
The first keeps a new epoch's versions above those that it gave up, unless that was tens of millions of writes or dozens of spans. The second covers the rest, and what no number can: an epoch's number that is handed out twice, and a lost tail within one epoch.
There a stale `cas` has one chance in 2²¹ of matching in a young shard, and at worst one in 2¹⁶. Longer skips [broke a client](versions-outgrow-32-bits.md). A leader that is restored from an image of its memory, and not told, goes on counting until its next span, which it opens when it finds a follower away.

**Test.** The three tests of `crates/store/tests/simulation/versions.rs`.

**Cost.** One more entry for each leader, in the same flush as its first. Versions have six digits or more from the start, and use up 32 bits sooner. Speed was not measured.
