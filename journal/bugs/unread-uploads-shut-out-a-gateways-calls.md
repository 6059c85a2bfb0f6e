# Unread uploads shut out a gateway's calls

**How it showed.** A Go client opened 2,000 uploads to a handler that waited before it read. The gRPC gateway's count of buffers stood at 443 MB against a limit of 268, and a call of one byte on another connection was refused for as long as the uploads stayed.

**Cause.** An upload's unread frames were charged as responses are, which may go to twice the limit. Responses soon leave, or are freed. Uploads may stay for hours.

**Fix.** What streams hold has a count of its own, and a stream whose unread frames take that past three quarters of the limit is ended. A lower bound on all memory would have been simpler, but a burst of calls would then end streams. A stream may always have 8 KiB unread, since every frame is unread for a moment, and short messages would otherwise pay for the uploads of others. At worst that takes another eighth.

**Cost.** By default about 190 uploads can each have a full window unread, where nearly 500 could. The stream that ends is the one whose frame comes next, and not the one that has waited longest.

**What is left.** The streams' own buffers grow out of 256 MiB for the process, which `--buffers-mib` does not count. After the fix the same 2,000 uploads left the count at 201 MB and the call was answered, but the process still took 593 MiB. With `--buffers-mib 64` and 400 uploads it took 482 MiB, at a count of 50 MB. The rest of that gap was not traced: a kept frame may keep a larger read buffer. The manual now says how much to allow. Those buffers have since been bounded by a quarter of the limit, and the same 400 uploads [take 165 MiB](../streams-under-load.md#figures). New streams are refused for as long as such uploads hold half of the limit.

**Test.** `uploads_that_are_not_read_leave_room_for_other_clients_calls`.
