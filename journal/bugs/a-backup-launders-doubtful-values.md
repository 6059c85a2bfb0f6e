# A backup makes values in doubt readable

**How it showed.** After an outage that no clock could measure, a delayed flush [leaves some values in doubt](../doubtful-values.md#a-flush-in-doubt), and reads of them fail. A backup had those values like any other, so a restore served values that the flush may have been due to erase.
Likewise an `append` that waited in its leader's line while that flush was applied made such a value readable.

**Who found it.** The model that wrote the fix of doubtful reads.

**Cause.** A backup's record had no place for a mark, and to leave the values out could lose saved writes. A write was checked only as it joined the line, which the leader's own entries pass.

**Fix.** A scan says which values are in doubt, in a field that earlier commands pass over, and a backup has those in frames of their own. A restore refuses such a backup until it is told to restore them or to skip them, since either can be wrong. A second file was not used: a pipe has none, and it can be lost.
A leader sends its line back once when such a flush comes, and the writes are checked anew.

**Test.** `a_backup_does_not_pass_a_value_in_doubt_for_a_sound_one`, `a_value_that_a_flush_may_have_been_due_to_take_is_neither_read_nor_missed`, `no_write_that_waits_in_line_as_a_flush_comes_makes_a_doubtful_value_sure`. The last passed without the fix at first, since an ordinary tick waits for an idle log. It takes an entry that ends a span, admits a replica or prepares a move.

**Cost.** An earlier release calls a backup that has such values damaged. A server of an earlier release marks none.
