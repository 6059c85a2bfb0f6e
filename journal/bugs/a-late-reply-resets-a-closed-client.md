# A late reply resets a closed client

**Open. No fix was built.**

**How it showed.** A client sent quiet meta sets of 5,000 bytes in an outage, and closed with no reply unread. At least 238 were lost, with or without a stop of the gateway. With `noreply` none was.

**Who found it.** An independent model's test.

**Cause.** A quiet meta write that is not saved in time replies `timeout`. A kernel that gets data for a closed socket resets the connection, and drops what it has not sent. The gateway had not taken those writes, since it reads no faster than it has room.

**Options, weighed by reasoning.**

| option | why not |
|---|---|
| Hold replies back while input is unread. | A client that reads would get them late, by up to the whole outage. The gateway cannot tell the two apart, since the client's end comes behind its input. |
| Send no `timeout` for a quiet write. | A client that looks for errors would take the write to be saved. |
| Read everything before replying. | Memory would have no bound. |

**Test.** `a_client_that_closes_before_any_reply_loses_no_quiet_write` is expected to fail.
