# One unreadable block keeps a server from starting

**How it showed.** One bit of a log was flipped on the device under btrfs. Every start failed with "Input/output error", and an export printed 0 of 300 keys.

**Who found it.** A model that tested `0be6ce6b` on real file systems.

**Cause.** Only the scrub took `EIO` for damage. Everything else read whole files, and gave up at the error.

**Fix.** After such an error a file is read block by block, and each bad block gets a stand-in that fails the checksums. A start keeps the file itself in `damaged/`, and gives the log's library a readable copy. An unreadable snapshot or entry counts as corrupt.

**Options that were not taken.** Zeros as the stand-in would pass for room that was never written. Letting the library read through the stand-in would have it cut the only real file short, although a device may recover. Taking every `EIO` for corruption would set a sound log aside when a write fails.

**Tests.** `an_unreadable_block_of_the_log_is_damage_like_any_other` and `an_unreadable_snapshot_is_corrupt`. Both inject the error.

**Cost.** Such a start needs room for one more copy of each bad file, of about 16 MiB.
