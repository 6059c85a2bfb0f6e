# A forwarded tonic server saved a cancelled upload

**How it showed.** A client cancelled an upload after one message. The handler of a stock tonic server behind a host saw a clean end of its requests. The manual said that it would see an error. grpc-js 1.14.7 on Node 26 and on Debian's Node did the same for 20 of 20 cancelled uploads, as it does when called directly. It also did for 10 of 10 that were late, and for 10 of 10 whose host was killed.

**Who found it.** The model that rewrote the forwarder's connections, by reading tonic's decoder.

**Cause.** The host reset the stream with `CANCEL`, and tonic's server takes that code on a request for its end. `oncue-tonic` already kept that code from linked handlers. No test had a tonic server behind a host.

**Fix.** The host gives up every call with `INTERNAL_ERROR`. It does so even after the request's end, which may still be in a buffer that the reset empties. One guard sends that reset however the call is dropped, since h2's own would be `CANCEL`. Its sockets also close with a TCP reset, even when it is killed. grpc-js then saw a clean end of none of those uploads.

**Test.** `a_tonic_server_takes_no_cancelled_upload_for_a_whole_one`. No test in the project has grpc-js.

**Cost.** A server that logs the code of a reset shows `INTERNAL_ERROR` for a cancelled or late call.
