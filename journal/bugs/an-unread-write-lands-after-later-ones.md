# An unread write lands after later ones

**Mended from format 14 on, where [such a write counts from the start of its stall, and fails in doubt](../rivals.md).** The tests are `so_does_one_that_lies_in_its_clients_kernel` and `an_unread_write_behind_a_read_alters_no_later_value`. **It is open for a write that lies beyond the 4 MiB that a client's kernel usually holds, or in a socket that is read steadily.** `a_write_that_lies_beyond_what_a_kernel_usually_holds_counts_from_when_it_was_sent` is expected to fail. That bound is [a trade-off](#beyond-4-mib). Nothing was tried for a socket that is read steadily, or for a pause of under 200 ms, which is taken for no stall. The intake has gone, and what comes before that is of format 13.

**How it showed.** In an outage, others had filled the backlog. A client sent two `noreply` writes to the dead shard and `set k old noreply` to a live one, in under 128 bytes, and closed. A second later `set k new` was `STORED` through the same gateway. After the outage `k` was `old`.

**Who found it.** An independent model's test of [the fix for full backlogs](a-full-backlog-stops-its-connection.md).

**Cause.** That fix kept a write without room aside, and parsed nothing behind it, though more had been read.

**Fix.** Nothing is kept aside. All that one read brings is started, and the connection then reads no more until there is room again where it lacked some.

**Test.** `a_write_that_is_read_together_with_one_that_has_no_room_starts_at_once`.

**Cost.** A connection can exceed its room by one read, which is usually 128 bytes.

**The second fix.** A write that lay further back in the socket still started only when it was read. A connection without room now [reads on into an intake](../late-writes.md#unread-writes), which dates its input, and the shard drops a write that has been overtaken.
The tests are `an_unread_write_replaces_no_later_value`, `an_unread_write_undoes_no_later_delete` and `a_write_that_lies_unread_behind_a_full_backlog_counts_from_when_it_came`.

**What is left.** A write counts only from its start if it lies beyond the intake, behind a request that wants a reply, or in the socket of a gateway that is paused or is pacing a load. `a_write_that_lies_unread_behind_a_full_intake_counts_from_when_it_was_sent` is expected to fail.
At a full shard, an unread `delete` still takes the place of a later write that the shard has refused. [The limits of a retried write](a-retried-write-undoes-a-later-change.md) hold too.

**The fix that failed.** The gateway remembered each key whose last write was a saved `set` with a reply. A connection without room noted how many bytes had come by when, and skipped a `noreply` write that had come before such a `set` began. That passed the marked test. On real processes, in 3 runs of 3:

| the unread write | the later one | outcome |
|---|---|---|
| `set` or `incr`, in the gateway's socket | `set` | The later value stayed. |
| `set`, in the gateway's socket | `append`, or `set` with `noreply` | It was replaced, as before. |
| `set`, in the client's kernel | `set` | It was replaced, as before. |
| `incr`, between two reads of its key | `set` to 5 | **Both reads gave 5**, where they had given 5 and 6. |

Behind a load of 12,000 sets of 200 bytes, 25 to 98 of 100 later values were still replaced, against 69 to 98 without it. It was undone. Tracking reads as well might mend the last row, but it would still drop writes to save few, and none over TLS, whose socket does not count the requests' bytes.

**What no dating can mend.** Let a write lie in its client's kernel, behind a closed window. The gateway gets the same bytes at the same times whether it was sent before another's `STORED` or after. It must give way in the first case, and win in the second. Only keeping back that `STORED`, for every key, would do for both.
Another model checked this. It proves no more than that: refusing the later write would be right in both cases, at the cost of P71, and it says nothing of writes in the gateway's own socket.

These were weighed by reasoning, and not built.

| option | why not |
|---|---|
| Refuse all other connections' writes while one is left unread. | One client's writes to one dead shard would stop every shard's for a minute. |
| Give up the writes that have no room, and read on. | It loses writes that would have been saved. |
| Peek at the socket for its keys. | It sees neither through TLS nor into the client's kernel. |

## Beyond 4 MiB

**The fix that failed.** A stall covered all input until its client had caught up, with no bound in bytes. That ended the loss, at a cost that we judged too high. After a pause of 0.5 s, eight loaders with keys of their own then failed 602,267 of 2,000,000 writes on servers of 128 MiB, and with the bound none. A loader that keeps its socket full never catches up, so one pause made all the rest of its load late, and its base was in time forgotten.

**Beyond the shard's memory, no rule can do for both.** Let a shard remember *n* changes. A gateway is paused, and two of its connections then bring over *n* writes without a gap. The last write is to `k`.

1. Its client had a large buffer, and sent it before the pause. Another client saved `k` during the pause. It must not run.
2. Its client sent it just now, and nobody has changed `k`. It is of a load with no rivals, and must run.

The gateway gets the same bytes at the same times. The shard differs only by one change to one key among over *n*, which it cannot always tell, if that was a `delete`. And with a change to `k` in both, the second write is an ordinary later one, which only failing needlessly makes safe. So that far back, any rule either loses the first or fails the second.

**Left to try.** That says nothing for 4 MiB, which is only the most that Linux keeps for a client by default. A stall could cover input until its base is about to be forgotten. That should save more writes, and fail no load that has no rivals. It was not built.
