# A restore reserves no room

**This is open.** It costs time, but no key, since [the old keys are kept](a-failed-restore-loses-the-old-keys.md) until a restore has succeeded.

**How it shows.** `oncue restore --replace` passes its check and deletes the keys. Something then takes the room, and it fails after a minute with part of the backup in. The file is unharmed, and the same command finishes once there is room.

**Who found it.** The models that tested and mended [the check](a-restore-guesses-at-the-room.md), by reading.

**Cause.** The check is of one moment. A writer to any cache, a move that a drain or a repair begins, or another program on the disk can come after it. And a server knows only its file system's free space, and not its user's disk quota.

**What is fixed.** Each shard takes [8 MiB of restored keys](a-full-memory-refuses-its-own-backup.md) after a memory has filled, so a writer that takes less than that fails no restore that fitted within the limit. The error now says how to make room.

**Options that were turned down.**
- To write the new keys first and delete the others last needs room for both, and still overwrites old values.
- To keep stewards from moving shards during a restore would hold up repairs for as long.
- `quotactl` tells a quota. It is a privileged call to systemd's filters, and the kernel at hand had no quota format to try it with.
- To allocate the bytes as a probe would see a quota, but a mere `--check` could then stop a running cluster's writes.

**What is left to try.** Servers could hold memory and blocks for a restore, for as long as it renews them, and count them as used for other writers and for moves.

**Test.** `a_restore_that_has_deleted_the_keys_has_room_for_its_own` is expected to fail. No test has a disk quota.
