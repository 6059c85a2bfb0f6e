# A unary request's late end is not forwarded

This is open. It came with the fix for [cut uploads](old-descriptors-cut-an-upload-to-its-first-message.md), which was the worse bug.

**How it shows.** A request's end came 1.2 s after its message, in a call of 3 s. A forwarded grpc-js server waited for that end, and the call timed out. So did one at tonic, with 0.3 s of 0.5. Both succeed when the server is called directly.

**Who found it.** A model that wrote none of the code.

**Cause.** The gateway waits for the end for a second, or half of the call's time. It then sends the request as unended, and a unary call has no later message that could carry the end.

**Not tried.** Waiting until the deadline would mend this, but a client that never ends its request would then get no answer from any server.

**Test.** `a_unary_requests_late_end_reaches_its_server`, which is marked.
