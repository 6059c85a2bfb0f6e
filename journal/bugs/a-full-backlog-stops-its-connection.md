# A full backlog stops its connection

This is open, and is a regression from `67ca83f`, which dropped the writes instead.

**How it showed.** While a shard is away, a client that keeps sending `noreply` writes to it fills its part of the gateway's pool, at about 30,000 small ones. Its connection is then not read, so a `get` behind them gets no reply until
the shard is back or a minute has passed, even if it is for another shard.

**Who found it.** Not recorded. It came with [the retrying of `noreply` writes](../gateway-retries.md).

**Cause.** The `get` lies in the socket behind writes for which there is no memory. To reach it the gateway would have to keep those or lose them.

**Fix.** None was found that keeps memory bounded and loses nothing. Closing the connection would tell the client sooner, but would lose writes that it has already sent and that would have been saved. Reading on until the next `noreply` write would help only a client that happened to stop at the limit.
Keeping unread writes as bare bytes was not built. It would hold some thirty times as many small ones, but would only move the limit, and a client sends that much in seconds.
Raise `--buffers-mib`, read on another connection, or ask for replies.

**Test.** `a_read_behind_a_full_backlog_of_noreply_writes_is_answered`.
