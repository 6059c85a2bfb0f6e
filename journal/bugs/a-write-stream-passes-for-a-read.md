# A write stream could pass for a read

**How it showed.** A gateway listed a streaming method as a read, and its host knew it as a write. The handler ran, the host was killed, and the client got `UNAVAILABLE`, which clients retry. Also, a write's handler that sent a message and then declined ended as `Busy`, which says that it has not run.

**Who found it.** A model that tested streams on real processes, before they were released.

**Cause.** A stream's calls are all reads to the transport, so its check of a method's kind did not apply, and the opening did not say what the caller believed.

**Fix.** The opening says so, and a host refuses a write that is opened as a read. A host without descriptors still takes its caller's word. A decline after a message is an error.

**Test.** `a_write_that_has_run_never_looks_safe_to_open_again`. A grpcio client with a retry policy, whose upload had run at two servers, now gets `UNIMPLEMENTED`, and neither server starts it.
