# What read copies cost their server

**The problem.** On a slice of `peak` at 2,000 with 16 copies and all their keys, the look-up was the largest function of ours on the polling cores, with 5.1% of their samples. And the copies' thread took 27 to 44% of a spare core for 18,600 writes a second, which is 15 to 24 µs each. Both mostly wait for memory.

"Try ways to wait less for memory in reads and at copies" has the switches, and `examples/apply_trial.rs` of `oncue-store`. That runs the real holder with 52 copies of 100,000 keys, and gives it 37 writes every 2 ms, while four threads read. Its figures are medians of 15 or 20 short rounds in turn, on a 32-vCPU EPYC guest with a load of 70 to 90 from other work. They move by a fifth from one process to the next, so compare only those of one row.

## A turn's reads wait together

A look-up follows about eight pointers in a row: the place where the view is published, the view, four branches, the leaf and the item. A page's calls to one server come in one datagram, 2.6 on average, and one core runs them one after another. But they are for different shards and services, so no handler sees more than one.

A host now shows a turn's requests to one function, which several services can share. The store's takes each step for all the keys before the next, and the handlers then find everything in the cache. It only fetches. Each handler checks access, the lease and what its client has seen just as before, so no promise depends on it.

| | alone | together |
|---|---|---|
| the trial, with three reads a turn: ns for a look-up and the copy of its value | 1,417 | 797 |
| with two | 1,437 | 994 |
| the slice with 0.3 of the keys: handlers, % of the cores, under 0.7 to 1.3% of steal | 32.3 | 30.6, 30.5 |
| the same, in three runs in turn with at most 0.4% of steal | 31.8, 31.3, 31.9 | **29.3, 29.4, 29.8** |
| its transport, in those | 42.1, 39.6, 40.7 | 39.2, 40.0, 40.8 |

The last two rows also had the wrapper and the sleep that are described below. Its time counts toward the turn's first handler, so it is in those figures. A read that comes alone is left as it was. The price is a second parse and hash of each key, which buys nothing for a table that fits in the processor's cache.

## Applying a write

We had put the roofline at 1 to 2 µs. With no view to keep and no reader, so that each write changes the trie in place, the trial still takes 5.3 µs. A write misses the cache for the path, the old item, the new one's memory, and its client's record, which is looked up again when it expires. **That is the floor for this design on these guests.**

In a profile of the slice, mimalloc's slow path was about two fifths of the thread. A write frees an item and five nodes that lie anywhere in 13 GB, and each goes back to a page that was full. The next block of that size then comes from a page with one cold hole.

| tried | the trial, µs a write | kept |
|---|---|---|
| The thread uses again the blocks that it has just freed | 13.1 to 10.5; 12.4 to 9.4; 11.5 to 8.7 | No; see below. |
| mimalloc's `page_reclaim_on_free` at -1 | 13.1 to 9.9, in two processes side by side | No. It can be set only in the environment, since the heap reads it before `main` runs, and is for all threads. |
| Its `page_max_reclaim` at 8 | 15 to 38, beside 11 to 17 | no |
| Prefetching the writes of many copies together, in groups of 16 or 64 | 13.1 to 13.1 and 13.3 | no |
| Prefetching the counts of references for writing | 13.1 to 13.3 | no |
| One `arc-swap` store for all of a turn's views | 10.2 to 9.8 | No. It gains too little for a second way to publish. |
| Pulls every 5 ms, as in a fleet, and not every 2 | 12.4 to 9.4 | No. It would only make the rig lighter than a fleet. |
| One wake-up for all the answers to a round of pulls, by a sleep of 500 µs | not in the trial | No; see below. |

The first was a wrapper around mimalloc, with about a hundred lines that were `unsafe`. Only the copies' thread kept any block, and every other thread paid for rounding each size. "Put recycling and the one wake-up behind switches, to time each" has it and the sleep. These are two rounds in turn of that commit, on the slice with 0.3 of the keys. All have the prefetched reads.

| | neither | the sleep | the sleep and the wrapper |
|---|---|---|---|
| the copies' thread, % of a core | 28, 33 | 30, 31 | 25, 23 |
| the polling cores, % | 67.0, 67.6 | 69.2, 72.5 | 70.4, 71.4 |
| writes within 2 ms, % | 58, 56 | 58, 40 | 57, 66 |
| steal, % | 0.02, 0.04 | 0.07, 0.41 | 0.15, 0.09 |

In three earlier rounds, both together took that thread from 32, 32 and 38% to 25, 27 and 25, and writes within 2 ms were 26, 59 and 43% before and 58, 51 and 49 after.

**Neither is kept.** The sleep gained nothing, though a fleet's holder has 13 sources where the slice has two. The wrapper saves a fifth to a quarter of one thread, but we could not show that any write was saved sooner, and it would lie under every allocation. So a write still costs a copy about 17 µs.

Not built: two tries for each copy, of which the thread changes the one that nobody reads. It would pay the floor's walk twice, for 14 more bytes a key, and readers would have twice the nodes to keep in their caches.

## Whether a copy can stay behind

One run applied 69,375 of about 93,000 writes. That did not come back in nine more, and we do not know its cause. We found no state in which a holder waits while it has work: it pulls again at once after a full answer, and a copy that falls off its voters' feeds is filled again.

It can lack a CPU, though. With its niceness of 5 the thread gets a quarter of a core beside one busy thread, and a seventh beside two. A holder that is behind takes larger batches, and in the trial those cost 7.9 µs a write against 12.4. So by calculation the peak needs about a fifth of a core to catch up. Two threads that stay busy on its CPU can keep it behind for as long as they do. Its copies then pass their reads on within half a second, and answer none wrongly.

## Wrong guesses

- **That the counts of references were most of a write.** A copied path touches about 70 of them twice, and many are in lines that readers have. They were under a fifth of the trial's profile.
- **That overlapping a write's misses would gain as it does for reads.** One write already has some 70 under way at once.
- **That the allocator's periodic walk of its pages was the largest part.** It was in the first trial, whose writes had other sizes than the first values, and so left holes that nothing filled. On the slice it is 7% of the thread.

The links' pulses and the handler of pulls were not changed. Neither has a function among those that take over 0.2% of the polling cores.
