# A restore that failed had destroyed the old keys

**How it showed.** `oncue restore --replace` deleted a cache's keys and then failed, since something had [taken its room](a-restore-reserves-no-room.md). The old keys were nowhere. A shard that stops, or a kill of the command, had the same effect.

**Who found it.** The models that tested and mended [the check](a-restore-guesses-at-the-room.md).

**Cause.** It deleted on the word of a check, and no check can speak for what comes after it.

**Fix.** It first backs up those of its caches that have keys, into a flushed file beside the backup, and changes nothing if it cannot. It then checks again, since that may have taken long. It deletes the file only if it succeeds, or has deleted no key. Each run has a file of its own, because one that repeats a failed run finds the old keys gone.

**Options that were turned down.**
- A reservation needs a new protocol, fails beside `0be6ce6b`, and does nothing for a kill or a stopped shard.
- A replica could keep the old table, but that takes the very memory and disk that are short.
- To put the old keys back unasked would meet the fault that has just stopped the new ones.

**Tests.** `a_restore_whose_room_is_taken_loses_none_of_the_keys_that_it_deleted`, `a_restore_keeps_the_keys_that_it_replaces_unless_it_succeeds`.

**Cost.** `--replace` takes a backup's time longer, and needs its rights and its room in a folder that it may write, which `--check` does not try. Like any backup, the file lacks stale values, leases, and what a writer saves after its shard was read. The operator deletes a failed run's file.

**Two bugs in the first fix.** It saved only the caches that had keys, and a model that attacked it found what that cost. Going back left the backup's keys in a cache that had been empty. And the look for a first key abandoned a scan, which kept a deleted shard in memory for 30 s, so four restores took a server from 244 to 1,035 MiB. Every cache is now saved, without looking. `going_back_empties_a_cache_that_was_empty` shows the first; the second has no test of its own.
