# A key that everybody reads

## The problem

A key has three replicas. In `celebrity-5` one key takes 5% of a fleet's cache calls: 27 million reads a second from 2,000 builders, and 54,000 writes. In `celebrity-1` it takes 1%, and that left 31% of pages whole.
No control can serve such a load, so the reads have to end at their callers. [The manual](../docs/hot-keys.md) says what was built.

## What may be shared

A read must be no older than anything that its session has heard of in the same shard, by any key. So a kept answer is used only while the session's position is the very one that it was read at, with the same epoch and no token to check.
It is then what a replica at that position would have said, and no promise needs a word changed. Linearizable reads need no special case either: their barrier raises the position first.

That rule, and not the 10 ms, ends most copies. A builder of `peak` reads some other key of the shard 86 times a second, and writes the hot one 27 times. So the replicas still get 130,000 to 300,000 calls a second between them.

Not built:

- *Asking whether the value has changed.* This key changes 54,000 times a second. The hottest key of a slice of `peak` changes four times between two reads by one builder.
- *One table for a process, shared by its sessions.* Their positions differ, and on a slice 2,000 builders are in one process, so it would have flattered that rig.
- *Answering a hot read with its value and its key.* The first reads of a flood would fill the link with copies of one value. A server sends back 106 bytes instead, and the caller asks once.

## The first millisecond

The steady state was easy. The onset decides whether the SLO holds, since the measured time is 30 ms and each builder must send a page before it can hear anything.
All rows are `celebrity-5` on 1,000 simulated servers, for 0.03 s with seed 1. Each adds to the one above.

| | `profiles` within 2 ms | pages whole | unanswered | dropped at ports |
|---|---|---|---|---|
| servers send readers back, and sessions share and keep | 94.65% | 66.6% | 24,819 | 57,258 |
| a page asks once for a key that it repeats; also brief reads and the lean wire | 98.21% | 91.5% | 0 | 230 |
| that call says how many reads it stands for | **99.92%** | **99.998%** | 0 | 247 |

The second row has other changes in it, so it does not show that step by itself. By count it takes the first pages from 13.5 calls for the key to one.

We had not expected the third. A core needs 17 reads to call a key hot, so the first 800 pages were told that it was not, and each then sent its 12 other reads. On a model of 100 servers with the same load on each,
that was 5,577 calls in the first millisecond. With the count it is 1,447 on the whole fleet.

A page's repeated reads could simply share one answer, hot or not, and would then never wait for a second round trip. They do not, because a workload's repeats are an accident of drawing keys one by one, and sharing them would flatter every benchmark.

`celebrity-1` held too, with seed 2: 99.945% of calls, and 99.998% of pages.

## On real processes

Each side is three runs, in turn. No answer was wrong.

| | without | with | answered at the caller |
|---|---|---|---|
| `celebrity-large`, cluster of 8 at scale 0.8: within 2 ms, % | 99.93, 99.89, 99.89 | 99.98, 99.98, 99.97; the SLO held in each | 1.9% |
| the same: the servers' outgoing links | 11% | 6% | |
| `peak`, slice at scale 0.7: within 2 ms, % | 99.97, 99.95, 99.95 | 99.97, 99.98, 99.92 | at most 0.03% |

The cluster's second build also had batches at the caller and quicker writes, so only the link's figure is this change's own. On the slice it neither gains nor costs.

## Batches, and so the gateway

A batch's calls hold many keys, take their memory from a quota and wait for the link if they are large. Its further calls are made only while it is awaited.

| option | outcome |
|---|---|
| Join the fetches of lone reads. | Not built. Their responses lack the time to live and the marks, and they pass no quota. A value of 1 MiB is hot at 12 reads a second, so every large read of a gateway would have left its pool. |
| Let one batch's own call be the fetch. | Not built. A batch that is not awaited would hold up all that joined it. |
| **Share the call, and not the read.** | Chosen. A hot key has a call of its own, which a callback ends. Every batch that waited hears that response as its own, so a size, a redirection and a refusal need no new code. |

The keys of a call divide its cost in the count. Otherwise a client that read the same 300 small keys very often would have had dozens of them taken out of calls that are made anyway, into calls of their own. That is from the arithmetic, and was not run.

## An expired value that was read 97 ms late

A run with faults once showed that, and its record was not kept. It is within [the limit for any value](../docs/store.md#expiry): while no entry can commit, a replica answers for 100 ms past a value's time, and no copy outlived that.
But copies were kept right up to that limit, where the manual said that they are not, so with no fault a hot value could go 50 ms late in place of 40.
Keeping nothing once a value is due would have sent a celebrity's every read to its replicas for those 40 ms. So such an answer is now kept for 1 ms. `a_hot_value_is_read_no_later_than_any_other` checks every age.

## What is left

The margin is thin: 450 of the first fetches are late, which is four fifths of what the SLO allows. The first value has 1.7 KB, so 2,000 copies take 2.3 ms of what three links have to spare.
A seed whose first value is larger misses, and so does a run in which a value of 10 KB lasts for some milliseconds. Only more replicas, or callers that pass values on to each other, would change that.

On a slice of `peak` each builder reads the hottest key 20 times a second, so there is little to share.

## The rules as they stand

Each core of a server counts its most read keys. A key is hot on a core once it is 16 reads ahead of the rate below, and for up to 100 ms after that.

| its value | reads a second on one core |
|---|---|
| a few bytes | 6,250 |
| 2 KiB | 3,125 |
| 50 KB | 246 |
| 1 MiB | 12 |

The keys of a `get_batch`, which the memcached gateway uses, divide the first row's cost among those of one call.
Reads that callers have answered by themselves count too, so a key does not cool because it is being shared.

A page that reads one key three times or more, far beyond its reads of an average shard, asks once and holds the other reads back. If the key is not hot, they then make their own calls, a round trip late.

A value that is about to expire is kept for only a millisecond, so it goes when any other would.
