# A replica that was set aside dropped every write after a rotten byte

**How it showed.** An overruled replica had the last copy of 100 keys, and one byte of the eleventh had rotted since the last scrub. Its copy in `set-aside/` had ten.

**Who found it.** An independent model's test, on real processes.

**Cause.** Copying stopped at the first entry that could not be read. That is safe after a start, which has kept the damaged file, but not in a running server.

**Fix.** Every entry that can be read is copied. An export reports the gap, and the copy is never deleted unasked.

**What was rejected.** Linking the log's files into `damaged/`. The open one would go on to record that the shard was cleared, and an export would obey that.

**Test.** `a_copy_that_is_set_aside_has_the_entries_on_both_sides_of_rot`.

**Cost.** None. The rotten batch itself is [made good from memory](a-copy-is-made-from-a-rotten-snapshot.md).
