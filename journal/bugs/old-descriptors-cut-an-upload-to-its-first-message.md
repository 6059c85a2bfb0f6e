# Old descriptors cut an upload to its first message

**How it showed.** A method had been unary and now took a stream, which is the same on gRPC's wire. The forwarded server was new, and the descriptors of its host or gateway were not. A client sent five parts. The server saw a clean end after the first and saved it, and the client got `OK`.

**Who found it.** A model that wrote none of the code.

**Cause.** A caller with descriptors read a unary request only as far as its first message, and marked it as whole. A host with descriptors ignored that mark, and always ended the request at the server.

**Fix.** The caller waits for the request's end, for up to a second or half of the call's time, and marks it only if that came. A second message is refused unrun, by the caller and by the host. The forwarder passes an unmarked request on without `END_STREAM`, so a server for which the method streams never sees a clean end. The layout of a request is unchanged.

**Tests.** `a_method_that_is_taken_for_unary_never_passes_part_of_an_upload_for_all`.

**Cost.** A client that never ends a unary request waits that second. If the end comes later, a server that waits for it lets the call time out. Callers from before 0.2.0 mark no request, so they fare the same at a forwarding host. A gateway or a host of 0.2.0 that has old descriptors can still cut an upload.
