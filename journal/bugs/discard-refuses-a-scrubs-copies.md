# `shard discard` refused the copies that a scrub keeps

**How it showed.** It said that `damaged/log.16` was no copy that a server had kept.

**Who found it.** An independent model's test, on real processes.

**Cause.** [The fix that spares a user's folders](discard-deletes-a-data-folder.md) knew only the names that a start gives. It was never released.

**Fix.** It knows a scrub's names too. Renaming those would not do, since `0be6ce6b` has left some.

**Test.** `only_a_copy_that_a_server_has_kept_is_discarded`.

**Cost.** None.
