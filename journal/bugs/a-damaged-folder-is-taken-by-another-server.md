# A server takes over another's folder if its log is damaged

**How it showed.** A server was started on another's folder, in which a log file's header was damaged. It set the log aside and went on, and the owner could then not start there.

**Who found it.** A tester of the promises, on real processes.

**Cause.** The folder's owner was read from the log once that was open, and a log that is begun anew names none.

**Fix.** It is read from what is sound in the damaged log before that is opened. [Every start now does so](a-refused-log-is-set-aside-by-another-server.md).

**Test.** `a_folder_whose_log_is_damaged_still_refuses_another_server`.

**Cost.** One more reading of a damaged log.
