# A backup could be read by its group

**How it showed.** Over a file of mode 644, a backup got 640.

**Who found it.** An independent model's test.

**Cause.** It was written as a secret is, which keeps its group.

**Fix.** `replace_for_owner` always gives mode 600.

**What was rejected.** Changing the mode afterwards, since the draft would be open meanwhile.

**Test.** `a_backup_is_private_spares_other_files_and_has_every_cache_or_fails`.

**Cost.** A backup that is to be shared must be opened again each time.
