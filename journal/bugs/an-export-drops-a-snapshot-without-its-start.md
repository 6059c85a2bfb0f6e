# An export dropped a snapshot whose first chunk had rotted

**How it showed.** It printed none of 1,500 keys, and said that it had printed all that could be read.

**Who found it.** An independent model's test, on real processes.

**Cause.** That chunk has the epoch, so the rest passed for a snapshot of an earlier one.

**Fix.** Its keys are printed first, and then those of the log alone. To run the log on them could repeat a write. They take the log's date, without which a first fix brought expired keys back.

**Test.** `a_snapshot_that_has_lost_its_start_is_exported_with_its_folder`.

**Cost.** Such an export can print a key twice, the later value last, and one that the log deleted. It fails, as before.
