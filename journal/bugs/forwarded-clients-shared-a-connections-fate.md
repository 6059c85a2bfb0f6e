# Clients of a forwarded server shared a connection's fate

**How it showed.** In five ways, each with stock clients and servers.

- One upload that a tonic server had not read stopped every other client's upload.
- A tonic server paused for 0.3 s while 21 reads expired, and another client's writes all ended as `INTERNAL`.
- At Node 26, cancelled watches ended another client's stream.
- At grpcio 1.86 with a limit on streams, one client's late reads made two thirds of another's writes `INTERNAL`.
- After a Go server had retired several connections, new streams were refused.

**Who found it.** A model that wrote none of the code.

**Cause.** A server's window, its limit on streams and its count of resets belong to a connection, and the host put all its clients on one, or 100 streams on each. A stream also tried only two connections.

**Fix.** [Each call has a connection to itself](../forwarding.md#a-connection-for-each-call), from one pool. A call goes on past retired connections until a new one has failed.

**Tests.** `an_upload_that_is_not_read_holds_up_no_other`, `a_cancellation_is_on_no_connection_that_another_call_uses`, and those in `crates/forward/src/lines.rs`.

**Cost.** More connections and more system calls; the linked page has the figures. Beyond 256 streams at one process they share again, and at tonic an unread upload then holds up at most 15 others.
