# A full backlog stops its connection

**Mended for a client that adds nothing to the backlog, and open behind a write for which it has no room.** It is a regression from `67ca83f`, which dropped the writes instead.

**How it showed.** While a shard is away, a client that keeps sending `noreply` writes to it fills its part of the gateway's pool, at about 30,000 small ones. Its connection was then not read, so a `get` had no reply until
the shard was back or a minute had passed, even if it was for another shard. Once others had filled the whole backlog, 8 KiB of its own were enough, though it had only read since.

**Who found it.** Not recorded. It came with [the retrying of `noreply` writes](../gateway-retries.md).

**Cause.** A connection whose part was full was not read, whatever came next.

**Fix.** It is now read up to its next write for which there is no room. Reads, writes with replies, and `noreply` writes that fit [their own shard's part](others-waiting-writes-stop-a-connection.md) go on. A read that would claim a value in a shard with no room is `busy`, since its release could join the backlog.

**What cannot be mended.** A gateway with any bounded store has some number of writes that it cannot keep. Let a client send that many and then a `get`, during an outage. TCP gives the `get` only after them, and a peek reaches only into the kernel's bounded buffer.
So the gateway must give up a write that it is to try for a minute, or must end the `get` unread, or the `get` waits. These were weighed by reasoning.

| option | why not |
|---|---|
| Give up the excess, and close the connection. | It loses writes that would have been saved, and a client that has already closed never hears. |
| Hang up, and go on taking the writes as there is room. | The `get` ends in time, but its client reconnects and stores again. Its older writes to that key are still unread, and would replace a value that it was told is saved. |
| Keep the excess as bare bytes, and answer the requests among them. | It passes the marked test, and holds thirty times as many of the smallest writes, but hardly more of a few kilobytes. It too lets a client go on to another connection ahead of writes that have not started. |
| Keep the excess in the store client's backlog, in a compact form or on disk. | It keeps the order, but only moves the limit. A client sends gigabytes in a minute. |

Raise `--buffers-mib`, read on another connection, or ask for replies.

**Tests.** `a_full_backlog_holds_up_no_request_that_adds_nothing_to_a_dead_shard`, and `writes_that_a_full_backlog_has_no_room_for_wait_and_are_all_taken_later` for the bound. `a_read_behind_a_full_backlog_of_noreply_writes_is_answered` still fails.

**Cost.** One connection can also use the shards' parts, which are an eighth of the pool.
