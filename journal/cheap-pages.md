# Where a page's time goes, and making it cheaper

## The problem

On one builder at 1,000 pages a second the median call took about 1,000 µs, and 2% missed 2 ms. Half of that time passed before the call was handed to a lane.

## One page's timeline

Clock readings were put into the task, into `Page::send` and into the protocol; the commit "Trial: time a page's stages" has them. These are the third of three runs in turn, of 5 s on a guest of 32 vCPUs,
which drifted by a tenth between runs. The rig sends a page's 30 ranking calls as one round, and then its 270 cache calls.

| medians, in µs | one builder: `5593d6e` | `ff02bae5` | cluster of 8: `5593d6e` | `ff02bae5` |
|---|---|---|---|---|
| until the task begins | 58 | 57 | 56 | 49 |
| making the ranking requests, 305 KB | 91 | 88 | 71 | 69 |
| sending them | 41 | 40 | 21 | 18 |
| adding the cache calls | **177** | **47** | **92** | **35** |
| completing their drafts | 2 | 35 | 1 | 23 |
| looking for cutoffs | 10 | 9 | 4 | 4 |
| choosing replicas | 85 | 64 | 34 | 27 |
| handing them to the lanes | 47 | 39 | 25 | 24 |
| the median call, in all | 1,003 | 891 | 731 | 663 |

| `ff02bae5` on the builder, from each round's `send` | p50 | p90 | p99 | p99.9 |
|---|---|---|---|---|
| a cache call is at its lane | 156 | 224 | 334 | 470 |
| is sent | 351 | 703 | 1,261 | 2,022 |
| is answered | 633 | 1,020 | 1,583 | 2,261 |
| a ranking call is announced | 53 | 117 | 369 | 1,621 |
| is granted | 177 | 464 | 738 | 1,088 |
| is answered | 524 | 1,170 | 2,635 | 3,855 |

**The task makes the median, and the lanes make the tail.** From sent to answered is 300 µs at every quantile. The wait before that fits a queue that takes 400 µs for each page, which is what a page cost the 12 lanes, and more than its 280 to 310 µs on the link.
A ranking call's tail comes after its grant, while its bytes wait for the builder's link.

## What each change gains

| | by itself |
|---|---|
| **Drafts.** `get_in` only copies its key and prefetches its shard's state. `send` then looks up all the shards, prefetches their replicas, and completes all the requests. The cover prefetches routes, and a thread reuses a round's lists. | 90 to 110 µs of the builder's median, in all three pairs. The share within 2 ms did not change beyond the noise: 97.9, 97.3 and 98.3% before, and 97.5, 97.6 and 99.0 after. |
| **Fewer cache lines.** A read touches 5 lines of its shard's state, where it touched about 10, and servers' loads are fetched together. A session's position is one 128-bit atomic, where all shards shared 67 locks. | Not timed by itself. |
| **Even lanes**, tried in `cc00d7f3` and removed. Of new servers that cover as much, a call takes the one whose lane has least to send. | Of 12 lanes, the busiest had 15.0 of a page's 164 small sends, where it had 19.4, and 3.1 of its 30 ranking calls, where it had 5.0. But in six runs each the builder kept 98.3 to 99.5% within 2 ms without it, and 98.4 to 99.6% with it. |

Reading shards in short loops [had gained nothing](pages.md#what-was-tried). We think that was because each call still took a count on its replicas: a locked instruction waits for every miss before it, and a load cannot fetch a line for writing.

## What we guessed wrongly

- That a profile of a development build would do. There the rig's hash of each ranking request took 186 µs a page, and hid the rest.
- That the cover had sends left to save. On a ring, 270 calls need about 161 servers at the least, and it finds 164.
- That calls should be grouped by server before they are handed over. A lane forms its batches by session, so the order matters only for the headers, and small calls go by method.

## What is left

With batches at the caller, one builder keeps about 99% within 2 ms at 1,000 pages a second, with a median near 870 µs. Bare UDP keeps 97.4 to 99.5% on the same machines. The SLO and a median of 500 µs are both missed.

- An API for a page's class was first written in `6cb96af4`. It narrows the default priorities, so it has to be tested together with the controller.
- The hand-over takes about ten cache misses in a row for each lane, twice a page. Several are on lines that the lane polls, so a prefetch would lose them again.
- Large requests could be encoded on the lanes, while their grants are on the way. That would let the cache calls leave 130 µs sooner, but it runs users' code on polling cores.
- Waves within one round would start the lanes sooner, but two halves of a page touch about 200 servers between them, and sends are what make the tail.
- On four leaves, with batches at the caller, a page cost its builder six times the CPU of one batched gRPC call to each, and its servers four to five times the transport. Deferring the rest of a batch together halved both.
  A handler of 45 µs still sends its answer alone, though its page waits for all of them.
