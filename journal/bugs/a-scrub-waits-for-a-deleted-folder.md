# A scrub waited for ever once both `log/` and `snapshots/` were deleted

**How it showed.** The server stayed ready, and saved writes in a file that had no name.

**Who found it.** An independent model's test, on real processes.

**Cause.** A folder was made again only for a file that was missed in it. With no snapshot yet, the one that was to replace the log always failed.

**Fix.** Both folders are made again for as long as a scrub waits for a snapshot. If the data folder itself is gone, the server exits.

**Test.** `a_scrub_mends_a_folder_that_has_lost_both_its_log_and_its_empty_snapshots`.

**Cost.** None. A deletion is still noticed only by the next scrub.
