# grpcio takes a cancelled upload for a whole one

The fault is grpcio's. It was thought to be more frequent behind oncue, and is not.

**How it showed.** A Python handler's loop over its requests ended with no error, and `is_active()` was true, for 20 of 60 cancelled uploads through a gateway and a host. Called directly, it did so for 3 of 60.

**Who found it.** A model that tested streams on real processes.

**What the host sends.** For 90 uploads that were cancelled or late, a mock server saw the message's `DATA`, and then `RST_STREAM` with `CANCEL`. It never saw `END_STREAM`.

**Cause.** When a stream is reset while the handler waits for a message, gRPC's C core completes two operations: the read, with no message, and the call, as cancelled. grpcio's polling thread takes those one at a time.

| the history | the handler sees |
|---|---|
| the read ends, the call is marked as cancelled, the handler wakes | `RpcError` |
| the read ends, **the handler wakes**, the call is marked as cancelled | the end of its requests |

So the outcome depends on which thread next gets the interpreter's lock.

**Measured.** Each way of cancelling took its turn, 300 times, at one server on a loaded machine. The upload had one message, which the handler had read. Each cell counts those that looked whole.

| the caller | grpcio 1.51.1 | 1.51.1 on one CPU | 1.86.1 |
|---|---|---|---|
| grpcio, directly | 144 | 124 | 177 |
| **grpcio, through a gateway and a host** | **114** | **100** | **160** |
| a bare socket: `RST_STREAM` with `CANCEL` | 171 | 96 | 151 |
| with `INTERNAL_ERROR` | 175 | 99 | 186 |
| after half a message | 188 | 116 | 167 |
| after a length that is too large | 186 | 114 | 149 |
| after a message with an invalid flag | 198 | 124 | 172 |
| it closes the connection | 109 | 126 | 128 |

The first test ran its callers one after the other, 30 uploads at a time. Run again, its cancellations gave 26 of 120 directly, and 25 of 120 through oncue. Its deadlines had given 27 of 60 directly, and 20 through oncue. So the first gap most likely came from how the threads were scheduled just then.

**What a host could do.** The last five rows were tries at making the read fail, and none did.

**Holding back a message works, and was not kept.** A handler is safe if a whole message and the reset come in one write, since it then has no read waiting. So a host could always hold back an upload's latest message. That was tried with a relay of frames between a real host and grpcio 1.86.1.

| | as it is | holding back |
|---|---|---|
| cancelled uploads that were saved, of 60, with threads | 3 | 0 |
| the same with `grpc.aio` | 60 | 0 |
| a server that answers at the first message, while its client waits | `ALREADY_EXISTS` | `DEADLINE_EXCEEDED` |

The last row is the reason. A host cannot tell grpcio from Go's or tonic's servers, so every server would get each message only when the next one came. That hangs a sound program, and holds a slow feed's last message for ever. It would also do nothing for a two-way stream, a killed host or the server's own deadline.

A hold that ends after a time was not built, since it covers only the cancellations within that time.

**A message that no protobuf parser takes was tried, and not kept.** It needs no hold. A bare client ended 30 uploads in each way, at grpcio 1.51.1. Each cell counts those that were saved as whole, and then those whose handler was given the made-up message.

| the end | threads | threads, raw bytes | `grpc.aio` | `grpc.aio`, raw bytes |
|---|---|---|---|---|
| a reset | 0, 0 | 0, 0 | 30, 0 | 28, 0 |
| the byte `ff` as a message, and the reset, in one write | 0, 0 | 0, 0 | 0, 0 | **0, 22** |
| the same, 10 ms apart | **30**, 0 | 1, 30 | 0, 0 | 28, 30 |
| the first of those, flagged as compressed | 0, 0 | 0, 0 | 0, 0 | **0, 28** |
| trailers from the client | 30, 0 | 30, 0 | 30, 0 | 30, 0 |
| half a message, and the end | 30, 0 | 30, 0 | 30, 0 | 30, 0 |

So it works only because the handler is really given the message. One that has no parser, as in a proxy or a store of blobs, would get data that no client sent, which no other path to it ever gives. And if the two frames were read apart, a threaded server would save every upload.

**No host can mend all of it.** Let a host be killed while the handler waits. It sends nothing, its kernel ends the connection, and the handler sees what it sees when a direct client is killed. Only a message that was held back in that kernel could differ, and the kernel drops that.

**What a handler can do.** A second read after the loop raised `RpcError` for every one of the 4,627 uploads of these runs that had looked whole, and for none of 900 that were whole. By then the polling thread has taken the call's end. grpcio does not promise that order.

**Tests.** `a_server_that_reads_once_more_saves_no_upload_that_is_cancelled_late_or_lost` passes. `a_server_that_trusts_its_loops_end_saves_no_upload_that_is_cancelled` shows the bug, and is marked.
