# What HTTP/2 keeps for a gRPC connection passed the gateway's limit

**How it showed.** These are how much a gateway with `--buffers-mib 16` grew, in one run each on a busy machine. A connection with one small call took 49 KiB.

| the clients | before | after |
|---|---|---|
| 100 that each put 110 paths into HPACK's table, with 16 KiB of filler after each | 103 MiB | 42 |
| 20 that each open 500 calls and send one byte for each, with such filler between | 88 MiB | 25 |
| 150 that each have 1,000 calls open once, one after the other, and stay | 87 MiB | 53 |
| 400 that each send a message in 15,000 frames of one byte | 47 MiB | 31 |

**Who found it.** The author of [an earlier fix](refusals-on-many-grpc-connections-pass-the-limit.md), who saw the tables, and 135 MiB from a flood of one-byte frames. The author of this one found the first two rows while reading the library, and did not get that flood above 47 MiB.

**Cause.** Three things were charged to nothing.

- HTTP/2's table of streams never shrinks, and also holds those that it has lately reset. Its table of frames grew for as long as the calls had not taken theirs: reading paused for them, but did not wait.
- A pseudo-field such as `:path` stays in the buffer that it was read into. So an entry of 38 bytes in HPACK's table keeps some 10 KiB.
- A call's path and its first frame kept their buffers too, while the call was charged 4 KiB.

**Fix.** The path and the first frame are copied. After each 32 KiB of frames, reading waits until the calls have taken them. The gateway follows the frames that pass, and charges a connection for the most that its tables have held beyond 320 streams
and 24 pseudo-fields. Only closing frees that. So while tables take over a quarter of the limit, the connections that are charged for any are asked to leave, and have 80 s to end their calls. One whose tables grow when tables fill the limit was cut off, and [now only opens no more calls](grpc-cut-off-for-tables-loses-an-outcome.md).

**What is left.** The charges are estimates, since the library does not say what it holds. What is free, and the connection's own buffers, are bounded only by `--connections-max`. A block of fields that is never finished took 200 to 280 KiB of those.
By their sizes they can add up to about 1 MiB. Responses on their way from the servers are still not counted.

**Test.** `a_client_with_large_tables_is_asked_to_leave_and_its_calls_end_as_usual`, `so_is_one_that_has_had_many_calls_open`, `a_client_whose_tables_outgrow_the_memory_opens_no_more_calls_and_learns_its_outcomes`, `a_grpc_call_keeps_nothing_of_what_was_read_with_it`,
`reading_waits_until_every_frame_has_been_taken_or_dropped`, `each_entry_that_keeps_a_buffer_is_counted_however_the_bytes_are_cut`.

**Cost.** Each call takes three more allocations and a copy of up to 16 KiB, and its fields are scanned once more. The time was not measured. Clients with over 320 calls at once, or over 24 methods, may have to connect again if there are hundreds of them.
