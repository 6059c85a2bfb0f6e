# A call from a destructor aborted a C or C++ program

**How it showed.** A last call from an `atexit` handler, or from the destructor of a static, a `thread_local` or a `pthread_key`, aborted the process, in 4 runs of 4 each. So one thread's exit could end a server.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** glibc runs Rust's destructors of thread-locals first. `rand`'s generator has one, and panics once it has run. So did the C library's last error.

**Fix.** A client's choices come from a generator with no destructor. An error in a thread that is ending is not kept, and `oncue_error` says so. Streams' IDs, which must be unique, still come from `rand`'s own, and C has no streams.

**Test.** `a_program_may_call_from_its_destructors`.

**Cost.** Not measured.
