# A late reply resets a closed client

**Mended for the gateway's own `timeout`. For a reply that the protocol demands, such as `NS`, it is a limit of [the contract for unconfirmed writes](../../docs/promises.md#the-gateway).**

**How it showed.** A client sent quiet meta sets of 5,000 bytes in an outage, and closed with no reply unread. At least 238 were lost, with or without a stop of the gateway. With `noreply` none was.

**Who found it.** An independent model's test.

**Cause.** A quiet meta write that was not saved in time replied `timeout`. A kernel that gets data for a closed socket resets the connection, and drops what it has not sent. The gateway had not taken those writes, since it reads no faster than it has room.

**The first fix, in `0d5881fc`.** The replies of a pipeline that had only quiet writes were withheld. They left once a request wanted a reply or the client's end had come. Otherwise a short pipeline's left after half a timeout, and a long one's once no input had come or lain unread for 250 ms. No client can wait for a quiet write's reply without a fence, since there may be none.

On real processes, 500 such sets in a pause of 2 s lost 443 to 448 in 3 runs, and then none.

The hang-up after a dropped write had the same mistake, since TLS's `close_notify` is data. It now [does as a stop does](a-stop-resets-a-closed-tls-client.md).

**Options that were not built then.**

| option | why not |
|---|---|
| Withhold only while the socket has input. | It can be empty for a round trip while the client's kernel has more. |
| Count the timeouts, in place of keeping them. | It needs no memory, but misses `NS`, `NF` and binary errors. |
| Send no `timeout` for a quiet write. | A client that looks for errors would take the write to be saved. |
| Read everything before replying. | Memory would have no bound. |

That fix had two bugs of its own, [one](a-withheld-reply-slows-the-next-pipeline.md) of time and [one](withheld-replies-leave-before-a-load-is-read.md) of loss. It also had to give way after a minute, at 1 MiB, when memory was short, or when the path held input up for 250 ms: 290 of 300 writes were lost so.

**The second fix.** A quiet meta write that waits [says nothing](../quiet-writes.md), as a binary one does, and nothing is withheld. The objection in the table is met by answering no fence until the write has ended. The same 300 writes are all saved.

**Tests.** `a_client_that_closes_before_any_reply_loses_no_quiet_write`, `a_closed_client_loses_no_quiet_write_though_memory_is_short`, `no_reply_passes_for_the_success_of_a_quiet_write_that_waits` and `a_dropped_write_sends_no_close_notify_to_a_client_that_may_have_closed`.

**Cost.** A client of quiet meta writes loses its connection at a late fence, where it got a `timeout` for each write. An `NS`, `EX`, `NF` or error now leaves at once, as memcached's does, so a client that has closed behind one loses what its kernel still holds. The withholding had saved those within its limits.

## A reply that the protocol demands

A quiet `add` of a key that exists must be answered with `NS`. For any length of time, these two histories give the server the same packets:

1. A client sends that `add` and nine more quiet writes, and reads for errors. It sends nothing else until it has read them.
2. A client sends the same ten writes and 290 more, and closes. The path holds up the 290, and the end that is behind them.

The first client is owed `NS`. In the second history, that same `NS` makes the client's kernel drop the 290. A server that ever sends it loses writes in the second history, if the path is down for that long. One that never sends it hides a result in the first.

**The peer.** With the path held for 2 s, memcached 1.6.18 lost 290 of 300 writes in 3 of 3 runs, as the gateway did. The gateway logs the reset, and a stop that meets one exits with an error.

**Test.** `a_client_that_ends_only_its_own_half_loses_no_quiet_write_behind_a_reply`.

**What a client can do.** End with a fence and read its reply, or shut down only the sending half and read to the end, or use `noreply`, which has no replies.
