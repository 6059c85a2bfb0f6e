# A gRPC client lost its connection once some 2,000 of its small calls had been refused

**How it showed.** A tonic client made 200 calls of 10 bytes at a time, at a full gateway. Its connection was closed with `ENHANCE_YOUR_CALM`, again and again.
A write that was open there ran, and its outcome was lost. `2c520e6` has it too.

**Who found it.** Not recorded.

**Cause.** tonic sends a message, and the end of its stream, in frames of their own. A call can be refused before they come. HTTP/2 counts each frame of under 256 bytes against its connection
until it is read, unless it ends its stream. One that comes for a body which has been dropped is never read, so those add up for as long as the connection lives.

**Fix.** If a body is dropped before its first frame, a task waits up to a second for that (`grpc-gateway/src/unread.rs`). The refusal does not wait.

**Test.** `a_client_whose_calls_are_refused_before_their_bodies_come_keeps_its_connection`. The first case then kept its connection through 50,000 refusals.

**Cost.** A task for each such call. They are outside the memory for calls, so there are 4,096 at most. Beyond that a frame counts as it did, and so did every frame after the first. [A later fix](unread-frames-cost-a-grpc-connection.md) keeps those from closing the connection.
