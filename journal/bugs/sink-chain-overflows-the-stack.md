# A chain of sinks overflowed the stack

**How it showed.** A sink that starts the next call was 199 deep after 200 calls once its host had stopped, and 10,000 aborted the process.

**Who found it.** The review of `98c567c`.

**Cause.** A call that ends at once called its sink from within `start`.

**Fix.** Every call that ends on the thread that started it goes through `finish_at_once`. An ending that comes within another waits in a
queue of that thread until the first sink has returned.

**Test.** `a_sink_that_starts_the_next_call_does_not_recurse_when_its_host_stops`.

**Cost.** One allocation for a call that is refused as it starts. Not measured.
