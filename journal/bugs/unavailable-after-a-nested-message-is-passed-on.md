# A write passes `UNAVAILABLE` on from an HTTP/2 call that fails after a message

**How it showed.** A write's handler called a stock gRPC server over tonic's own channel, with `?`. That server sent a message and then `UNAVAILABLE`. The write's caller got that code, and with gRPC's usual retries the write ran three times.

**Who found it.** A tester who attacked the fix for nested calls over HTTP/2, on real processes.

**Cause.** A remote's status is known by its response's headers. One that comes in trailers has neither those nor a source, and is the same in every way as a handler's own.

**Fix.** **It is open.** No sign is left to tell the two by. The one fix is to turn every `UNAVAILABLE` of a write but `busy()` into `INTERNAL`, a handler's own too, and so break the promise that a service's statuses pass unchanged. That is untried.

**Test.** `a_write_that_has_run_passes_no_unavailable_on_from_another_transports_trailers`, which is expected to fail.

**Cost.** None yet.
