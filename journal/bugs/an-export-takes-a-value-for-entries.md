# An export takes a client's value for entries

**How it showed.** A value held the bytes of a log or of a snapshot, and its file was damaged before it. An export then took what was inside the value for entries or keys. It did say that the file was damaged.

**Who found it.** It was left open by [an earlier fix](a-value-says-whose-a-damaged-folder-is.md). Its test showed that snapshots have it too.

**Cause.** After damage, records are searched for byte by byte. Only a log's secret tally tells them from a value. Snapshots and a purge's copies have none, and a log whose first batch is damaged has none to compare with.

**Fix.** There, records count only in an unbroken run that reaches the file's end or is over 2 MiB long, since a run inside a value breaks off with it. Nothing counts that lies among the entries of a damaged batch whose header is sound. To believe nothing after damage would have cost the rest of the file, and a secret in every record takes a new format.

**Tests.** `a_value_that_looks_like_a_log_is_not_exported_as_entries`, `a_value_that_looks_like_a_snapshot_is_not_exported_as_keys`.

**Cost.** In such a file, sound records are left out if they lie between two damaged places that are under 2 MiB apart. A torn end is such a place.

**What is left.** A value can still pass if its record's header is of no help and the file is also cut off right after a crafted record, or if its author foresaw the bytes and checksums around it.
`a_value_is_not_exported_as_keys_though_its_file_is_cut_just_after_it` is expected to fail.
