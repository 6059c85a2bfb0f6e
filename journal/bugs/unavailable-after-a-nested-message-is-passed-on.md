# A write passes `UNAVAILABLE` on from an HTTP/2 call that fails after a message

**How it showed.** A write's handler called a stock gRPC server over tonic's own channel, with `?`. That server sent a message and then `UNAVAILABLE`. The write's caller got that code, and with gRPC's usual retries the write ran three times.

**Who found it.** A tester who attacked the fix for nested calls over HTTP/2, on real processes.

**Cause.** A remote's status is known by its response's headers. One that comes in trailers has neither those nor a source, and is the same in every way as a handler's own.

**First fix, since removed.** The write no longer ran again by gRPC's retries. A write's `UNAVAILABLE` that is not `busy()` now follows the response's headers, where it took their place, and a client or a proxy never retries a call whose headers have come.
The status itself is unchanged. In the first case, unary or streaming, the write now runs once. `grpc-retry-pushback-ms` would add to the handler's metadata, so it was not used.

A program that retried by the code still ran the write again, and no fix could reach that while a handler's own statuses passed unchanged.
One sign was tried on real processes: the metadata of a status from trailers has spare room, where `grpc-status` and `grpc-message` were. It had room for 2 fields and held none, and a plain `Status::unavailable` has room for none.
But a handler's own had room for 6 once a field had been put in and taken out, or it can reserve 2. With one more trailer the remote's had room for 3 and held one, much like any status with metadata. So the sign would change some handlers' own codes, and miss some remotes'.

**Fix.** The wrong guess was that a handler's own code had to be kept. A write's `UNAVAILABLE` now always becomes `INTERNAL`, whoever made it, unless it is `busy()`. That deleted the `oncue-passed-on` metadata, the three signs by which a status was taken for another's, and the first fix.
The details are dropped, because a `google.rpc.Status` repeats the code.

**Test.** `a_write_that_has_run_passes_no_unavailable_on_from_another_transports_trailers`, `a_writes_own_unavailable_becomes_internal_with_its_message` and `a_write_that_has_run_is_not_unavailable_through_a_gateway`.

**Cost.** A handler, an interceptor or a layer that sheds writes must return `busy()` to have them retried.
