# A server sets aside another's log that the library refuses

**How it showed.** In a test, a log whose batches were all sound had promises that could not be read. A server that was started on it by mistake moved it to `damaged/` and took the folder.

**Who found it.** A reader of the disk layer, after [the first fix](a-damaged-folder-is-taken-by-another-server.md).

**Cause.** The owner was looked for before the log was opened only if a checksum had failed or a file had lost its end.

**Fix.** Every start asks first whose the log is, and of which format, before it changes anything. That takes the place of two special cases, and a refused start no longer leaves a copy in `damaged/` or deletes the spare file.
The check after the opening stays, since the library can read an identity from a batch whose entries have rotted.

**Test.** `another_servers_log_is_left_alone_though_the_library_refuses_it_and_no_batch_is_damaged`, `another_servers_log_is_left_alone_if_its_identity_lies_after_damage`.

**Cost.** A start reads the log's files once more, up to the first that has an identity. That is usually the first, and at worst the last. Not measured.
