# An export took a client's value for entries

**How it showed.** A value held the bytes of a log or of a snapshot, and its file was damaged before it. An export then took what was inside the value for entries or keys. It did say that the file was damaged.

**Who found it.** It was left open by [an earlier fix](a-value-says-whose-a-damaged-folder-is.md). Its test showed that snapshots have it too.

**Cause.** After damage, records are searched for byte by byte. Only a log's secret tally tells them from a value. Snapshots and a purge's copies have none, and a log whose first batch is damaged has none to compare with.

**First fix.** There, records count only in an unbroken run that reaches the file's end or is over 2 MiB long, since a run inside a value breaks off with it. Nothing counts that lies among the entries of a damaged batch whose header is sound. To believe nothing after damage would have cost the rest of the file, and a secret in every record takes a new format.

A value could still pass if its record's header was of no help and the file was also cut off right after a crafted record, or if its author foresaw the bytes and checksums around it.

**Fix.** In format 13 [each chunk of a snapshot and each entry of a log carries a secret](../doubtful-values.md#records-that-a-value-cannot-pass-for). Whatever only the runs vouch for, in any format, is no longer printed, and goes to the second file.

**Tests.** `a_value_is_not_exported_as_keys_though_its_file_is_cut_just_after_it`, `a_value_is_at_most_guessed_to_be_keys_in_format_12_and_never_in_format_13`, `a_purges_copies_after_damage_are_proved_from_format_13_on_and_a_value_never_is`, and the two tests whose names begin with `a_value_that_looks_like`.

**Cost.** 12 bytes for each chunk of about 48 KiB, and 10 for each entry. In an older snapshot, all the keys after a flipped bit are doubtful.
