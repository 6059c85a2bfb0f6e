# A backup makes values in doubt readable

**This is open.**

**How it shows.** After an outage that no clock could measure, a delayed flush [leaves some values in doubt](../doubtful-values.md#a-flush-in-doubt), and reads of them fail. A backup has those values like any other, so a restore serves values that the flush may have been due to erase.
Likewise a write that waits in its leader's queue while that flush is applied can act on such a value, since it was checked before.

**Who found it.** The model that wrote the fix of doubtful reads.

**Cause.** A backup's record has no place for a mark. To leave the values out could lose saved writes.

**What is left to try.** A second file for such values, as an export has, or a mark in the next format of backups.

**Test.** `a_backup_does_not_pass_a_value_in_doubt_for_a_sound_one` is expected to fail.
