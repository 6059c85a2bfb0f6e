# Folders that are not flushed, and other gaps around the log

**Who found it.** A model that read the code of `0be6ce6b`. None of these was shown on real processes.

| what could happen | cause | fix | test |
|---|---|---|---|
| A power cut takes a log's first file, a rebuilt log's, or a snapshot that a killed process had renamed. | Their folders were not flushed. | Opening a log flushes its folder, and a start flushes `snapshots/`. So do an import, and whatever puts a file in `damaged/`. | `the_names_of_a_logs_first_file_and_of_the_snapshots_are_flushed` |
| A server retries a write to a broken disk for ever. | The library drops each error's number. | The log's files are the standard library's. | `a_failed_write_of_the_log_keeps_its_number` |
| A purge tries again after a failed flush of the folder. | It looked for "sync" in the panic's text. | It goes by the error's type, as the panic prints it. | `a_failed_flush_of_the_folder_is_told_from_a_failed_write` |
| An entry is read from the log that a rebuild replaced. | The library keeps each thread's last batch by its place alone. | Each reading has a new thread. | `an_entry_is_not_read_from_another_log_that_had_one_in_its_place` |
| A replica believes that its old snapshot is still there. | Saving one can fail after the rename, in the folder's flush. | The server exits, as after any failed flush. | None, since no test can fail that one call. |

**Cost.** Two more flushes at a start, and one short-lived thread for each replica that it loads.
