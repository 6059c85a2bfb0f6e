# A log line stops or ends a server

**How it showed.** With standard error on a full disk, or on a pipe whose reader had ended, one call with a wrong secret aborted all three servers. With a stalled reader they served nobody, and one still ran 14 s after SIGTERM.

**Who found it.** An independent model's test.

**Cause.** Cores and the drain wrote to standard error themselves. The write could block, and `tracing_subscriber` reports a failed one with `eprintln!`, which panics.

**Fix.** `oncue-log` gives lines to one thread, through `tracing-appender`'s bounded queue, and counts those that are dropped. The command, the C library and the example log through it. So do panics, last words before an exit, and commands' warnings and progress. The thread blocks all signals, since SIGPIPE would end a C program. `listening on` is printed by a thread of its own.

**What failed.** The library's guard cannot serve for the last flush: by its source, with a full queue it calls `println!`, and standard output may be the same pipe. So the flush counts lines. The library does not count failed writes either.

**Test.** `a_full_disk_under_the_log_harms_no_host`, `a_dead_reader_of_the_log_harms_no_host`, `a_stalled_reader_of_the_log_harms_no_host` and `a_server_starts_with_a_full_log_and_counts_the_lines_that_it_drops`.

**Cost.** One thread, and every program that links oncue builds `tracing-appender`. Lines can be lost, at SIGKILL too. An exit or a panic waits up to 0.2 s for a stalled reader, or 2 s for a stalled disk.
