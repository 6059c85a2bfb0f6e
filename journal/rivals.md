# Late writes fail in doubt

[The rule of format 13](late-writes.md) skipped a waiting `noreply` write if dates showed that a later change had overtaken it, and ran it in any doubt. Testers then found [twelve ways](bugs/a-late-write-undoes-a-confirmed-change.md) to lose a confirmed change or a fenced write. Each had a small mend of its own, and earlier small mends had bred them. So the rule is inverted: a late write runs only if its shard can show that it undoes nothing.

## The rule

1. A shard notes each change: its key's hash, its index, its client and its connection.
2. A write is *prompt* if its wait and its attempt's way come to under 40 ms and a round trip. The leader measures the way by a stamp of its own clock, and counts a sixteenth of the stamp's age as delay. A prompt write runs unjudged, so healthy writers to one key never fail each other.
3. Any other has a *base*: the last position that its gateway had heard of within 40 ms. A change to its key after that, from another client, is a *rival*, and so is anything that the shard has forgotten since.
4. A write that has lain unread counts from the start of its *stall*. Its gateway's other connections are then rivals too.
5. A change is no rival if it had begun by the write's *horizon*: the log time that a stamp shows the leader to have reached by the end of the margin.
6. A write with a rival fails, unless it can undo nothing. In a volatile shard it runs, and its key is evicted.

A model of sets on one shard came first. In 200 seeds, with clocks up to 6% off, the rule undid none of 30,083 writes and lost none of 302,703 that had no rival. Each part was then left out:

| left out | outcome in the model |
|---|---|
| stamps for prompt writes | Attempts that the network held undid 17 changes. |
| dating stalls | 359 were undone. |
| connections as rivals | 29 were undone. |
| failing beyond the memory | 12 were undone. |
| positions in followers' refusals | 23 of 34 failures in failovers were needless, against 0 of 10. |

## Choices in the build

| question | choice | why |
|---|---|---|
| Where do stamps come from? | Refusals only. One lasts for 200 ms. | A stamp in each answer would have touched every reader of answers. A `noreply` write takes one more round trip for each shard and 200 ms. |
| When does the memory begin? | With an entry of its own, as soon as a leader has format 14. | Begun by the first write, it would not reach the base of a load that is late from the start. |
| What of forgotten changes? | The last one's author is kept, with the last index of any other. | A lone load then never fails, however small the memory. |
| How is the memory searched? | Once for each request that has a late write, back to the oldest base, unless a set of the changed keys rules that out. | An index would cost every write, so the set exists only while late writes come. Without it, 900,000 writes after a pause took 57 s, where 0.2.0 took 15. |
| What becomes of the dates? | Attempts still carry them, and the old memory is still fed. | A gateway of 0.2.0 must go on giving way to new gateways' changes, and a leader may have an older map than its gateway. Patient writes of other programs, such as a restore, keep that rule too. |
| And a new gateway before the upgrade? | It dates a write from the start of its stall, and fails one that is skipped. | A failure can be seen, so too early a date is safe. That let the intake go. |
| And flushes? | They keep their own check. | It already fails in doubt. |
| When is a failure told? | At the connection's next request that wants a reply. | A close would lose the writes that are on their way. |

**Not built: letting the provably later of two waiting writes run.** A horizon does that only from a stamp that came in time. After an outage both land under one leader, which could compare their waits with 6% to spare. That would save most lost invalidations in long outages. But clocks would decide again, and a gateway whose clock had stood still would undo a fenced write. In failovers it would save few, as the counts below show.

## Wrong guesses

- **A stall ends at an empty socket 500 ms on.** A loader's socket is empty for a moment each time that its window opens, with a megabyte still in the client's kernel. In three trials of four, 54 to 70 of 100 confirmed values were replaced. A full run of input now extends the stall.
- **Extending it by 500 ms.** A client that sent 20 KB every 300 ms was then still dated to a pause 15 s later. Only a window's worth of input, or half a request, now extends a stall.
- **A client's kernel resumes within 500 ms.** With the gateway's packets to it lost for 2 s, it asked again later than that, and 126 of 126 confirmed values were undone. The intake had prevented that. A client now has twice as long as its window was shut. Cutting that short at its first small input still lost the values in 2 runs of 10.
- **Twice as long as the stall is enough.** With 5 s of loss, 132 of 150 were undone, since the kernel's probes go on doubling. Behind a full backlog no silence now ends a stall: the time runs only from the client's next short input. With 2, 5 and 12 s of loss none was undone. The price is that a connection's first writes after such an outage count from its start, and fail if they come over three minutes later.
- **A socket with under 16 KiB has an open window.** Short segments shut it at 9 to 12 KB, and one cut then undid 50 of 50 in three rounds of five. Behind a full backlog every socket now counts as full.
- **A date may be as early as a base.** An awaited `set` after a stall was dated to that, and so overtook no old gateway's waiting write, in 4 runs of 4. A stall now moves no date.
- **Healthy writes are prompt.** With round trips of 16 ms, two loads of the same keys failed 14 to 38% of their writes, since those queued for over 40 ms. Horizons left 1 to 2% in each round, and [that is open](bugs/loads-of-the-same-keys-fail-each-other.md).
- **No client can count on the order of two loads.** A margin of 200 ms between loads all but ended those failures. But a batch of 300 that a gateway had read then undid 268 values that were fenced 100 ms later, where 0.2.0 undid 11. It was taken out.
- **A gateway has heard from its shards by the time that it has clients.** A test froze the servers just after a start, and its writes failed with no rival. A gateway now reads each shard before it listens, and a shard that has never had a write needs no base.
- **Only other gateways push a base out of the memory.** Four connections of one paused gateway loaded 400,000 keys of their own into servers of 256 MiB, and 104,107 failed. The memory now grows fourfold while late writes come. That only moves the limit.
- **A flush is its sender's change.** One that has a delay [must be everybody's rival](bugs/a-value-escapes-a-waiting-delayed-flush.md#behind-a-saved-flush).

A model that wrote none of the code found all but the first, and the one about a start.

## What it costs

Eight pymemcache clients with their defaults used two gateways, with half reads, 40% sets and 10% deletes. A server was killed in each of six rounds of 0.9 s. A key counts as stale if it did not end as one of its last 40 ms of writes left it. Other work kept over 100 threads waiting for the machine's CPUs, which adds stalls of its own.

| keys | writes | failed | stale | 0.2.0's writes | failed or stale |
|---|---|---|---|---|---|
| 1,000 for each client | 3,271 | 0 | 0 | 3,491 | 0 |
| 100,000, shared evenly | 3,500 | 0 | 0 | 3,538 | 0 |
| 10,000, shared by Zipf's law | 4,198 | 3 | 0 | 2,523 | 0 |
| the same, with no kill | 3,769 | 1 | 0 | 2,497 | 0 |

That was before horizons. A later run, with the machine so crowded that a tenth of the reads failed, had 0, 0, 65 of 1,298 and 33 of 1,475 failures. Nine keys were stale, one of them after a `delete`. 0.2.0 was not run beside it. Which failures were needless was not counted: 0.2.0 skips in silence those that are not.

- Of two gateways' waiting writes to a key, the first to land stays. A `delete` that loses leaves the old value, and its connection is closed. 0.2.0 usually kept the later one.
- A change in the last second before all servers pause is a rival at a gateway that has not heard of it.
- Each change takes 40 more bytes for up to three minutes, in memory and in snapshots. An idle gateway reads up to 100 keys a second.
- The cost in throughput was not measured.

## What the last mends cost

A third model that wrote none of the code ran the cases of shut windows again, and no confirmed change was undone. It found two needless failures, which [are mended below](#one-end-for-every-stall). Both failed the fence.

- **A stall that no silence ends.** After a cut of 2 s, a `set` or `delete` that came 8 or 30 s later failed if another connection had just set its key. At 188 s, writes to new keys failed too. Untried: to ask the kernel whether the client has been heard to know of the open window.
- **A write that gives way from its stall's start, at format 13.** Its connection's earlier write in the same stall is dated from when it was read, and so seems the later one. After a pause of 1 s, 50 of 50 keys kept their first value, in three rounds of four. To date both from the stall's start would let a confirmed write overtake too little, which had lost values in a roll. Untried: to apply that date only behind a full backlog.

## The search's check of failures

The combined search first took a change of any age for a rival. It excused every failure in a cache that is flushed, in a run with a jump of a clock, and for a while after any reboot. None of that is in the rule. It now keeps its own list of what each gateway has heard, and demands one of these:

| the write may fail if | by the rule |
|---|---|
| Another connection's write changed its key after its base, or may have. | 3 and 4 |
| A flush was saved after its base, or was due after it. | A flush changes every key. |
| Its base is from before the shard's memory began, which includes an earlier epoch. | 3: nothing since is known. |
| Log time has moved on by three minutes since its base, as after a jump of a clock. | 3: the shard has forgotten. |

The base is taken as early as the gateway's thinning allows, and horizons are left out, so the check does not show that those spare all that they could. The product passed unchanged. With bases set back by 700 ms, 7 of the combined search's first 200 seeds fail, and about half of those of the search of rivals.

## One end for every stall

Two types tracked when input had come, each with its own count of bytes. A stall behind a full backlog had three rules of its own: it was always full, no silence ended it, and it moved dates. A pause had none of them, and so was open to the same losses. `Arrivals` now has all of it.

| question | before | now |
|---|---|---|
| Was the window shut? | 16 KiB unread, or any full backlog | 16 KiB unread, or a quarter of the socket's memory in use before the read. The kernel shuts it only above a half. |
| When has the client caught up? | After twice the stall in silence, or behind a backlog twice the stall after its next short input | Once it has been in reach for as long again as it had been silent, and 500 ms. |
| What shows that it is in reach? | | A bare acknowledgement, for which the kernel sends keep-alive probes each second, or short input 500 ms after the socket was empty. |
| Which date has a write at format 13? | It gave way from its stall's start, and overtook from its reading. | One date for both, which never goes back on a connection. It is the stall's start only for an unawaited write that had no room. |

The last row is the one special case left. To date a paused gateway's writes so too would let a fenced one overtake too little, which 0.2.0 does not.

Rejected on paper: the advertised window in `TCP_INFO` needs Linux 6.2, and does not say what the client has heard. Input that ends with a request does not show that a sender had no more. An acknowledgement that comes with data shows nothing, since a sender that hears nothing repeats its data.

| on real processes | before | now |
|---|---|---|
| writes 8 s after a cut with a full backlog, formats 13 and 14 | failed if their keys had changed | none of 7 kinds failed |
| a key set twice after a pause, format 13 | 50 of 50 kept the first value | 0 of 100 |
| the gateway's packets lost for 2 s at format 13, or for 5 and 12 s at 14 | 0 undone | 0 of 447 |
| a window shut at 9 to 76 KB, both formats | 0 undone | 0 of 450 |

The cost is that a pause with a full socket now counts for about 2.5 s afterwards, if its client falls silent, where a short one counted for 500 ms. A second outage of the client's path within that time can still outlast the stall.

## Digests

After a pause of 0.5 s, eight connections failed half of 960,000 writes on servers of 128 MiB. They are each other's rivals, and pushed their bases out of a memory that could grow fourfold.

| option | outcome |
|---|---|
| Forgotten writes of the same stall count as no rivals. | Not built. A write would run in doubt, and could undo a fenced one. |
| The gateway remembers its own connections' keys. | Not built. It is a second memory, and one forgotten write of another gateway still fails the load. |
| A value's version shows that nobody has stored it since. | Not built. Deletes, expiries and evictions leave no version, and a forgotten base has none. |
| **What the memory grows by is kept as digests.** | Chosen. A change takes 9 bytes, and each author 40 in each block. |

In the same room a shard now keeps about 12 times its limit of a load's changes, where it kept 4. That load failed none, in one run. On such servers the limit is now about 1.3 million changes, and it grows with the memory. A digest makes a change seem as late as its author's last in that block, which can only fail a write whose key it has. `late_loads_of_ten_times_the_memorys_limit_fail_only_for_a_rival` tests it.
