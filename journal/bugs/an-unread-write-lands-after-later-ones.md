# An unread write lands after later ones

**Mended for writes that the gateway has read, and open for those that it has not.**

**How it showed.** In an outage, others had filled the backlog. A client sent two `noreply` writes to the dead shard and `set k old noreply` to a live one, in under 128 bytes, and closed. A second later `set k new` was `STORED` through the same gateway. After the outage `k` was `old`.

**Who found it.** An independent model's test of [the fix for full backlogs](a-full-backlog-stops-its-connection.md).

**Cause.** That fix kept a write without room aside, and parsed nothing behind it, though more had been read.

**Fix.** Nothing is kept aside. All that one read brings is started, and the connection then reads no more until there is room again where it lacked some.

**Test.** `a_write_that_is_read_together_with_one_that_has_no_room_starts_at_once`.

**Cost.** A connection can exceed its room by one read, which is usually 128 bytes.

**What is left.** A write that lies further back in the socket starts only when it is read, as it did before that fix. `a_write_that_lies_unread_behind_a_full_backlog_replaces_no_later_one` is expected to fail. These were weighed by reasoning, and none was built.

| option | why not |
|---|---|
| Refuse all other connections' writes while one is left unread. | One client's writes to one dead shard would stop every shard's for a minute. |
| Give up the writes that have no room, and read on. | It loses writes that would have been saved. |
| Peek at the socket for its keys. | It sees neither through TLS nor into the client's kernel. |
| Remember the keys that are written meanwhile, and drop an older write to one when it is read. | It is the one to try next. It needs [dates for unread writes](a-write-without-room-restarts-its-time-to-live.md) and a bound on a minute of keys, is right only where the later write replaces the whole value, and misses writes that were still in the client's kernel. |
