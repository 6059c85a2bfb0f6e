# A client's value says whose a damaged folder is

**How it showed.** On real processes, a value held a batch with another server's identity, and its file was damaged before it. The server then refused its own folder at every start.

**Who found it.** A reader of the disk layer, after [the fix](a-damaged-folder-is-taken-by-another-server.md) that brought it.

**Cause.** After damage, sound batches are searched for byte by byte, and a value can pass for one. Only the log's secret tally tells them apart. A `.rewrite` file's batches have none, and a `.raftlog` file's were not checked if no tally had been read before the damage.

**Fix.** An identity counts only if its batch was reached from the file's start, or has the tally of a batch that was. A damaged header does not hide where the first batch starts. An export takes the names of its caches and the format by the same rule.

**Test.** `a_value_that_looks_like_a_log_never_says_whose_a_damaged_folder_is`.

**Cost.** If the very first batch of a log is damaged, or a copy before the identity, the log may name no owner. A wrong server then took the folder, until [a second record](one-flipped-bit-gives-a-folder-away.md) was added.
An export of such a file could at that time still [take a crafted value for entries](an-export-takes-a-value-for-entries.md).
