# One failed read cuts the log short

**How it showed.** One `read` or `stat` failed while a log was being opened. At a start, acknowledged writes were then cut off the file, with no copy in `damaged/`. In the scrub's rebuild the whole log went, and the process carried on.

**Who found it.** The test that [fails each file call in turn](../each-file-call.md).

**Cause.** The log's library takes any failure to read its last file for a torn write, and truncates the file there. It also passes over a file whose status it cannot get, and may then begin a new one over it. Our own code had that second mistake too: `Path::exists` is false after any error, so a damaged log could go unexamined, and a replica be set aside without its snapshot.

**Fix.** A file that has given the library an error refuses that truncation. No file is begun over one that has a batch, and a log does not open if a file next to its own was left out. The start then fails with the error, and the next finds all the data. Where a missing file decides anything of this, an error is now an error.

**Tests.** `no_fault_in_a_start_spoils_a_sound_disk`, `no_fault_in_a_rebuild_spoils_a_sound_disk`, `no_fault_in_a_start_hides_rot_in_the_last_file`, `no_fault_in_a_start_hides_that_an_earlier_file_is_cut_short`.

**Cost.** Four `stat` calls for each opening of a log, and one for each new file.
