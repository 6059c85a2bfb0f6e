# A restart of the host left an attached service's calls open for ever

**How it showed.** On busy CPUs, a C service that called from 24 threads aborted with "every call ends" after 35 to 146 restarts of its host. Callbacks never came.

**Who found it.** A model that tested the connectors of `0be6ce6b`.

**Cause.** Ending a session's calls gave up after 10 ms without their lock, and counted on a next try. The last try had none, and was left out if a handler hung.

**Fix.** The last try waits for the lock, and is always made. By then no worker is paused, so whoever has the lock lets it go.

**Test.** `open_calls_end_though_a_stalled_thread_has_their_lock_as_the_host_goes`.

**Cost.** A service attaches again only once that thread has run.
