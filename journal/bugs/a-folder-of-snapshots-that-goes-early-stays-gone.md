# A folder of snapshots that is deleted before the first is saved stays gone

**How it showed.** On a loaded machine, `a_scrub_mends_files_that_are_deleted_or_cut_where_no_checksum_shows_it` failed in 2 of 43 runs. In the one whose files were kept, `snapshots/` had been deleted and was never made again, so no snapshot could be written until a restart.

**Who found it.** The author of other fixes in the disk layer, while running their tests.

**Cause.** The scrub makes the folder again when it misses a snapshot, and it expects only those whose saving has succeeded. A first snapshot fails if the folder goes before its last flush, though it may have had its name by then.

**Fix.** A snapshot that fails because its folder is gone is expected too.

**Test.** `the_scrub_brings_back_a_folder_of_snapshots_that_went_before_the_first_was_saved`.
The older test also had a race of its own: its deletion of a folder failed, in 3 of 30 runs under heavy load, when the server had already written a file anew. It now takes the folder away in one step.

**Cost.** None.
