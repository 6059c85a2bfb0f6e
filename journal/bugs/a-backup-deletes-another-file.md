# `oncue backup X` deleted `X.new`

**How it showed.** A user's `notes.new` was gone after `oncue backup notes`. Secrets, credentials and maps were written in the same way.

**Who found it.** An independent model's test.

**Cause.** Whatever had the name of the draft was taken for what a crash had left.

**Fix.** [Drafts of their own](rival-backups-spoil-the-file.md), for every file that a user names.

**What was rejected.** Doing so for snapshots too. Nothing of a user lies beside them, and the budget counts their drafts by name.

**Test.** `a_named_file_spares_its_neighbour_and_refuses_a_second_writer` and `a_backup_is_private_spares_other_files_and_has_every_cache_or_fails`.

**Cost.** An `X.new` that an earlier release left stays until it is deleted by hand.
