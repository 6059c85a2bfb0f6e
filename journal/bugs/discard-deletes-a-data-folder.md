# `shard discard` deleted a running server's folder

**How it showed.** The data folder lay in a folder that was called `damaged`.

**Who found it.** An independent model's test.

**Cause.** Only the name of the parent was checked.

**Fix.** The name must also end in the date that a server gives its copies, and a folder with a `last.toml` is refused.

**What was rejected.** Demanding a data folder around it, since that may have been emptied of all else.

**Test.** `only_a_copy_that_a_server_has_kept_is_discarded`.

**Cost.** A copy that was renamed is not discarded.
