# Export refused the folder of a server that had just stopped

**How it showed.** `a_stopped_servers_folder_and_its_damaged_files_can_be_exported` failed once, at its first export after the stop. It did not print the error.

**Who found it.** A test that was already there, by failing once.

**Cause.** Found by reading: a folder's lock can outlast its server for a moment, in a child process that has yet to exec. A server's start waits for that, and export did not.

**Fix.** Both wait in the same way.

**Test.** The same test, which now holds the lock for 50 ms itself.

**Cost.** Export takes that wait to refuse the folder of a running server.
