# Writes that land late

From format 14 on, [another rule](rivals.md) judges the writes of gateways, and the intake has gone.

A `noreply` write can wait for a minute: in its gateway's backlog, or unread behind a full one. It then replaced a value that another client had saved meanwhile, or brought back a key that another had deleted.
twemproxy does so with retried writes, and memcached with unread ones, but the waits are of our own making. [An earlier mend](bugs/an-unread-write-lands-after-later-ones.md) in the gateway alone had failed.

Each shard now remembers its last changes, each write says when it began, and a write that has been *overtaken* does not run. The rule throughout is that **a write in any doubt runs**, as it did before.

## What overtakes a write

A late write is dropped only if it could have run just before the later change, and left no trace.

| the later change | overtakes |
|---|---|
| `set`, `delete` or a flush with no delay | any write to the key |
| an `add` or a lease that stored | a write that does nothing to an absent key, such as `delete` |
| a `replace` that stored | a write that leaves a value |
| `incr`, `append`, `touch`, `cas`, an invalidation, a delayed flush | nothing. The late write lands after it, which is the only order that fits its reply. |

There is one exception to "no trace". A `delete` that replied `NOT_FOUND` overtakes a `set`, though it would have replied `DELETED`. That is the usual race of an invalidation, and the key must not come back.

A write never gives way once a write that it must follow has landed after the change. Otherwise a waiting `set` and `delete` could end with the `set`.

## Where it is judged

| option | outcome |
|---|---|
| The leader refuses the request, as it does an overdue flush. | Not built. When an outage ends, both gateways' writes are in its line at once and neither is applied, so it would have to wait for a key to fall still. A new leader would not know when the old one's writes began. |
| Use the value's version as its date. | Not built. A delete leaves no value, and a version tells when a write landed and not when it began. |
| **Every replica judges as it applies the entry.** | Chosen. The dates are in the entry and the memory is in snapshots, so it survives failovers and restarts, and a repeated request gets its first replies. It needs format 13. |

The memory is a queue of 24 bytes for each write, with no index. Ordinary writes only append to it. A request with a write that is over 40 ms late reads it backwards, as far as that write's date.
The entry says how long the queue may be, so replicas with other limits still agree, and a later release can change the length.

## Dates

The first design, on paper, dated a change by its entry, and so would have dropped the later of two waiting writes whenever the earlier landed first. So each write has a span: it overtakes by its earliest moment, and gives way by its latest plus 40 ms.
The second, also on paper, left writes with a reply undated. But a `delete` that had waited out the same outage could then drop a `set` that was sent after it. All writes are dated now.

A client cannot know how long the network holds an attempt. So it keeps a *stamp* for each shard, which is a leader's log time, and says in each attempt what it takes the log time to be. If one of its writes may give way, a leader refuses one that is off by 40 ms and a round trip, and gives a new stamp.
That covers held attempts, drift and new leaders alike.

Log time can miss an outage, and a waiting write would then seem older than changes that came before it. So its age is the lesser of its wait and what the stamp that it began with gives. A write that began with no stamp gives way only to changes of the present term.

## Unread writes

| option | outcome |
|---|---|
| Date input by the size of the socket's queue. | Built earlier, and undone. It sees neither through TLS nor into the client's kernel. |
| Read on to a file. | Not built. A gateway has no data folder, and often no writable disk. The file would hold values in plain text, and block a thread. It has a bound too, so it only moves the limit. |
| Send unread writes as another client, so that the shard sets them against the gateway's other writes. | Not built. They could then pass a write of the same gateway that began earlier. |
| **Read on into memory, unparsed, and let the shard judge.** | Chosen. A small write takes about 30 bytes there, against 1 KiB in the backlog, so a sixteenth of the pool does what a file was meant to. |

The earlier mend failed where an `incr` lay between two reads of its key: both gave 5. Now any request that wants a reply voids the dates of what has come behind it, so that `incr` runs.

## What the searches found

| fault | found by | mend |
|---|---|---|
| An undated write pushed one change out of the memory, whatever its length. | the combined search, in the first 400 seeds, of which 26 failed | The length is part of the state. |
| **A write was dropped for one that began 100 ms earlier**, after a leader's clock had jumped ahead and log time had then missed a second. | seed 343 of those | A stamp with which log time has not kept pace no longer counts across terms. |
| **Another was dropped for one that began 70 ms earlier.** A leader's clock had jumped 1.5 s, and a reboot had set log time right again, so every reckoning agreed. | seed 10752 | A shard forgets its changes when log time is set by wall clocks. Demanding only that log time has kept pace was tried first, and did not help. |
| At a full shard, an unread `delete` takes the place of its gateway's later `set`. | 7 of 800 seeds | None. It did so before, and it is listed. The check allows it only where a shard can be full. |
| An unread write did not give way to a later one in its own request. | reading the above | It does. |
| **With the memory alone, a later write was dropped for one that had lain in a paused gateway's socket**, in 17 trials of 17. | an independent model, on real processes | Every write that may have lain unread overtakes only from the earliest that it can have come. |
| A later write was dropped for an awaited one that waited behind its connection's read, and for the tail of a load that the gateway's back-pressure had kept in its client's kernel. | the same | The first is dated by its reading. The second overtakes only from when the back-pressure began, until its connection has been quiet for 500 ms. |
| An overtaken quiet `set` ended its connection, whose next write was then lost. | the same | Only a write that has a condition does. |
| An export that has lost entries printed a late write that a lost one had overtaken. | reading | Such a write is doubtful. |

The check of the other direction, that an overtaken write does not land, first failed in 27 of 1,200 seeds. Those that were read had overflowed a memory of 1,024 changes, or log time had missed an outage or begun again.
The simulation's memory is now longer, and that check leaves out pairs between which log time has slipped, a server has rebooted or an epoch was forced. One seed in five of the search of its own has memories of under 100, and checks only that replicas agree and that nothing is dropped for nothing.

## Results

| on real processes | `0d5881fc` | with the memory | with the intake too |
|---|---|---|---|
| A gateway is cut off for 3 s with a `set`, and the key is deleted through another. | undone | stays deleted | stays deleted |
| A `set` lies behind 4,000 to a dead shard, and the key is saved a second later. | replaced | replaced | stays |
| A `set` lies behind 60,000 in a pause, and the key is saved as that ends. | replaced | replaced | stays |

The third case failed once in 11 runs of the last build, while the machine was crowded. Why was not found. A gateway that is still pacing the load has not begun its intake, which would explain it.

Two connections sent 120,000 sets, deletes and counts of 6,000 keys into a pause, and closed. Every key ended as they had meant, in one run with a stop of the gateway meanwhile and one without.

The search of its own passed 3,000 new seeds, in which 97,064 writes were dropped. The combined search passed 6,500, with two once a wrong check of delayed flushes was mended. Those runs came before awaited writes were freed of stamps. Another 2,600 passed after that, before probes brought them.
With the judging switched off, 74 of 100 seeds of the former fail. With changes dated by their entries, all 100 do.

## What an ordinary write pays

| | |
|---|---|
| in its entry | 7 bytes for a lone write, and 2 for each further one |
| in its attempt | about 10 bytes, and 2 to 8 for each further write |
| at each replica | a hash of its key, 24 bytes appended to a queue, and one more small allocation for each request |
| round trips | None for a write with a reply. A request with a `noreply` or quiet write takes one more, with no disk in it, if its gateway has no stamp, or the gateway's clock has drifted 40 ms from the leader's. |

At first every dated attempt needed a stamp. But a page builder spreads 720 writes a second over 4,000 shards, so most of its writes would have paid that round trip. An attempt whose writes are all awaited is now never refused.
The probe with which an idle writer asks for a shard's time brings a stamp, at no cost. Without that, a gateway that had sent only awaited writes had none when an outage began, and the third case above failed in 5 runs of 5.
If its process has had a stamp within a minute, it is dated by that. Otherwise it is taken to have been 40 ms on its way.

Applying entries with and without dates took times that could not be told apart, but the machine's load was over 100, and they varied threefold. No instructions were counted.
A request of 128 late writes that read back all 131,072 changes took 1 to 2 ms there, which was three to ten times as long as an ordinary one.

## What is left

[Retried writes](bugs/a-retried-write-undoes-a-later-change.md) and [unread ones](bugs/an-unread-write-lands-after-later-ones.md) each list where a write still lands late.

A write can be dropped for a change that began before it only if the dates are wrong:

- That change was held up before any gateway had it. It is dated by its arrival, and the two then count as concurrent. Before, whichever landed last stayed.
- That change was awaited, its client had no recent stamp, and the network held its attempt. It too is dated by its arrival. Its client was still waiting or had a timeout, so the two were concurrent. The check excuses such a pair.
- A leader's clock jumps ahead and then stands still, all within the write's wait. Or the gateway's clock jumps ahead while a write waits that began with no stamp.

**It does not replace the judging of flushes.** A cluster of format 12 still needs that. The memory has hashes and not keys, so a flush that spared later values would have to look at every item, and would still have to fail where the memory does not reach back.
Once format 12 is no longer served, a flush can use the same stamp and memory, and `FlushWait` and the store's `Authors` can go.
