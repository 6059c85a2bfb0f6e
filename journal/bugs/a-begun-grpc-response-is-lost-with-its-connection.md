# A gRPC response that has begun is lost when its connection's time is over, and its write is `UNAVAILABLE`

**How it showed.** Stock grpcio read a response of 3 MB at 100 KB/s, and the gateway had a SIGTERM after 2 s. That write, and the small ones that were taken until a second after the signal, had run and ended as `UNAVAILABLE`. A client that tries again runs them twice.
A running gateway does the same to a response that still has no window when its connection is cut off, or that is still unread after [the time that a slow reader has](slow-grpc-reader-loses-its-outcomes.md).

**Who found it.** The author of `c143eef`, and on real processes by a tester of it.

**Cause.** A response that has begun cannot be replaced by a status, and a client's library calls the end of a connection `UNAVAILABLE`.
At a stop the process ends after 22 s. The client's next frame then resets the connection, and the kernel drops the outcomes that it holds.

**Fix.** The gateway follows which streams neither side has ended. When hyper is done with a connection, for any reason, each of those gets an RST_STREAM that is written past it, and that clients give as `INTERNAL`.
If the socket filled in the midst of a frame, hyper first hands over the rest of that. A gateway that stops no longer ends after 22 s, but when its connections have, each by its own limits.
On real processes, writes that had run and were `UNAVAILABLE` fell from 3 to 0 in the first case, from 20 to 0 behind four responses of 3 MB, from 2 to 0 at a stop with TLS, and from 1 to 0 at a stop with a small window.
A tester who attacked that lost 20 outcomes when the keep-alive ended a connection whose ping waited behind them. The gateway now lingers then too, if it has written an outcome in the last 60 s.

**An argument that was partly wrong.** That left fixed limits of 60 s for the resets and 60 s to read on, since TCP delivers in order and clients that do not read must not keep their places for ever. A model that checked this found that it confused slow clients with those that do not read.
The kernel tells them apart, by the bytes that are left in the socket. And a connection that is cut off has given back the memory of its calls, so it holds no more than any client may.
A running gateway now renews each of those limits while that count moves and is not zero. It also lingers if its ping was given up behind such bytes, however old they are.
On real processes, a client read 12 responses of 256 KiB at 4 KB/s. It lost 11 outcomes before, and none after, in one run each.
To keep the socket nearly empty with `TCP_NOTSENT_LOWAT` was turned down: it would cut off after 20 s the slow readers whose responses now fit in the socket.

**A second argument that was wrong.** This page said that a gateway cannot tell a frozen client from a dead one, and so cut both off after 40 s. It can: a frozen client's kernel answers TCP's probes. Stock tonic gave `OK` after a pause of 100 s where the gateway gave `UNAVAILABLE`.
Three timers ended such a connection: the 20 s for a response, `TCP_USER_TIMEOUT`, which fires even when probes are answered, and HTTP/2's pings. The pings and the kernel's limit are gone. The other limits now run only while the gateway lacks room:
a response is given up only if over half of the memory is in use, and a connection only if every place is taken or the gateway is stopping. A connection whose calls were all refused is owed nothing, and is held to the limits as before.
Two other ways were considered. To keep the cut-off at 20 s and only wait longer with the resets would have changed no test, but turns a good response into `INTERNAL` for no need. To switch the kernel's limit on under pressure would end a long-frozen connection at its next probe, which can be at once or two minutes away.

**What cannot be helped.** A gateway that is killed, or that cannot reach its client, leaves the client's library to make the code.
In one history the write runs, and the gateway is killed before the client reads the response. In the other the gateway is killed just before it forwards the write. The client has read the same bytes in both, so its library gives the same code. Stock tonic and grpcio servers both gave `UNAVAILABLE` when they were killed so.
Another model checked this. Giving a client up in a stop, or for want of a place, is not covered by it: that is the price of a stop that ends, and of a gateway that frozen clients cannot shut others out of.

**Test.** `a_client_that_is_cut_off_is_waited_for_as_long_as_it_reads`, `a_write_whose_response_has_begun_has_an_outcome_when_the_time_to_leave_ends`, `calls_are_reset_if_their_client_is_too_slow_even_for_a_cut_off`, `a_silent_client_whose_kernel_has_taken_its_outcome_is_not_reset`, `a_gateway_that_stops_waits_until_a_slow_reader_has_its_outcomes`, and `a_stop_does_not_wait_for_ever_for_a_client_that_reads_nothing` for the cost.
For a frozen client, `a_write_has_an_outcome_however_long_its_client_takes_to_read`.

**Cost.** A stop takes about 60 s if a client is frozen or gone, and up to 200 s if one reads slowly, where it took 22. A slow reader that is cut off can keep its place, and one frame's memory, for as long as it reads.
A machine that has gone behind an unread response keeps its place and memory until TCP gives up or the gateway lacks room: over 13 minutes in a trial, where it took 43 s. With every place held by frozen clients, a newcomer waited 84 s, where it waited 42 s behind large responses and 83 s behind small ones.
A call that is reset has no message that says why, and may have been one that the gateway had refused.
