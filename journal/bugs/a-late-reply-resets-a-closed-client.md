# A late reply resets a closed client

**Mended for as many replies as a gateway can keep, and open beyond that.**

**How it showed.** A client sent quiet meta sets of 5,000 bytes in an outage, and closed with no reply unread. At least 238 were lost, with or without a stop of the gateway. With `noreply` none was.

**Who found it.** An independent model's test.

**Cause.** A quiet meta write that is not saved in time replies `timeout`. A kernel that gets data for a closed socket resets the connection, and drops what it has not sent. The gateway had not taken those writes, since it reads no faster than it has room.

**Fix.** The replies of a pipeline that has only quiet writes are withheld. They leave once a request wants a reply or the client's end has come. Otherwise a short pipeline's leave after half a timeout, and a long one's once no input has come or lain unread for 250 ms. No client can wait for a quiet write's reply without a fence, since there may be none.

On real processes, 500 such sets in a pause of 2 s lost 443 to 448 in 3 runs, and now none.

The hang-up after a dropped write had the same mistake, since TLS's `close_notify` is data. It now [does as a stop does](a-stop-resets-a-closed-tls-client.md).

**Options that were not built.**

| option | why not |
|---|---|
| Withhold only while the socket has input. | It can be empty for a round trip while the client's kernel has more. |
| Count the timeouts, in place of keeping them. | It needs no memory, but misses `NS`, `NF` and binary errors. |
| Send no `timeout` for a quiet write. | A client that looks for errors would take the write to be saved. |
| Read everything before replying. | Memory would have no bound. |

**Tests.** `a_client_that_closes_before_any_reply_loses_no_quiet_write`, `a_client_that_reads_gets_every_withheld_reply_in_order` and `a_dropped_write_sends_no_close_notify_to_a_client_that_may_have_closed`.

**Cost.** A client that streams quiet writes with no fence hears of errors up to a minute late, and a hang-up comes behind them. The replies take up to 2 MiB of the pool.

**What is left.** Replies leave after a minute, at 1 MiB or a 128th of the pool, or at 2 KiB while over half of the pool is in use. They also leave if the path holds input up for longer than the times above. No wait serves everybody: a client that has sent all and reads looks the same as one that has closed, and whose last writes are held up. The first must have its errors. `a_closed_client_loses_no_quiet_write_though_there_is_no_room_for_its_replies` is expected to fail.
