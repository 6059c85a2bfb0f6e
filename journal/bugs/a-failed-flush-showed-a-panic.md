# A failed flush showed a library's panic

**How it showed.** A device failed under a running server. The server exited with status 1, as it should, but its log had an `unwrap` in `raft-engine`, and named neither the call nor the file.

**Who found it.** An audit that makes devices fail under load.

**Cause.** The library unwraps the result of each flush, and the server only caught the panic.

**Fix.** The library's files are our own type, so that ends the process itself, with `fdatasync of PATH failed` and the system's error. Errors of the stamp and of snapshots name their call and file too.

**Test.** `a_failed_flush_names_its_call_and_its_file_and_ends_the_process`.

**What is left.** The library flushes the log's folder by itself, as it begins a file. A failure there still shows its panic before the server's own line.
