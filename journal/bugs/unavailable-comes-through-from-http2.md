# A write that has run gives `UNAVAILABLE`, if its nested call went over HTTP/2

**How it showed.** A write's handler changed something, called a service by tonic's own channel, and passed its `UNAVAILABLE` on with `?`. A client with gRPC's usual policy for retries ran that write three times.

**Who found it.** A tester of the clients and connectors, on real processes.

**Cause.** [The earlier fix](unavailable-for-a-write-that-has-run.md) knew such a status by its source, or by a mark that only oncue's channel makes. One that tonic's client reads off a response has neither.

**Fix.** That one has its response's `content-type` in its metadata, and now counts as passed on. So does one that tonic makes of a proxy's plain HTTP status, which is known by its message.
Turning every `UNAVAILABLE` of a write into `INTERNAL` would be simpler, but a handler's or an interceptor's own status is promised to arrive as it is.

**Test.** `a_write_that_has_run_never_passes_unavailable_on_from_another_transport`. It uses tonic's generated client, so it fails if tonic changes either sign.

**Cost.** Clients no longer retry such a write by themselves. A handler that copies the code into a new status has still made it itself.
