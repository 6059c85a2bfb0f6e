# A write passes `UNAVAILABLE` on from an HTTP/2 call that fails after a message

**How it showed.** A write's handler called a stock gRPC server over tonic's own channel, with `?`. That server sent a message and then `UNAVAILABLE`. The write's caller got that code, and with gRPC's usual retries the write ran three times.

**Who found it.** A tester who attacked the fix for nested calls over HTTP/2, on real processes.

**Cause.** A remote's status is known by its response's headers. One that comes in trailers has neither those nor a source, and is the same in every way as a handler's own.

**Fix.** The write no longer runs again by gRPC's retries. A write's `UNAVAILABLE` that is not `busy()` now follows the response's headers, where it took their place, and a client or a proxy never retries a call whose headers have come.
The status itself is unchanged. In the first case, unary or streaming, the write now runs once. `grpc-retry-pushback-ms` would add to the handler's metadata, so it was not used.

**The code is open**, and [no fix can reach it](../../docs/promises.md#where-unavailable-cannot-be-helped) while a handler's own statuses pass unchanged.
One sign was tried on real processes: the metadata of a status from trailers has spare room, where `grpc-status` and `grpc-message` were. It had room for 2 fields and held none, and a plain `Status::unavailable` has room for none.
But a handler's own had room for 6 once a field had been put in and taken out, or it can reserve 2. With one more trailer the remote's had room for 3 and held one, much like any status with metadata. So the sign would change some handlers' own codes, and miss some remotes'.

**Test.** `a_write_that_has_run_is_unavailable_only_after_its_headers`. For the code, `a_write_that_has_run_passes_no_unavailable_on_from_another_transports_trailers`, which is expected to fail.

**Cost.** A handler's or an interceptor's own `UNAVAILABLE` for a write is not retried either, even if it has changed nothing. It can return `busy()`. Such a response is one frame longer.
