# A page in parts

**The problem.** At a quiet slice's costs, the simulated 1,000 with 16 copies missed the SLO. "Trial: trace simulated calls, pages and failovers, with switches to time" has the trace and every variant below.

The costs are [those of the ordinary build](final-figures.md#the-target): 18.68% of the cores in handlers and 25.92% in the transport. They make a send 21.8 µs, and the making of a page 280.

## Where the time went

One run of 50 ms kept 99.877% of calls in time, with 77.6% of the servers' cores busy. Writes were two thirds of the misses, and 35% of them were late. These are in µs. The last column is the mean of the late writes, or of the slowest 1% of the other calls.

| a write | with no queue | median | p90 | p99 | the late |
|---|---|---|---|---|---|
| its page is made | 280 | 280 | 280 | 280 | 278 |
| until it has arrived, with any grant | 50 | 121 | 370 | 595 | 235 |
| it waits for a core | 4 | 52 | 123 | 269 | 73 |
| from the leader's save until the last of three logs has it | 545 | 1,044 | 1,400 | 1,794 | 1,292 |
| until the commit | 95 | 171 | 300 | 462 | 212 |
| all | 1,070 | 1,887 | 2,313 | 2,815 | 2,248 |

| after its page is made | median | p99 | the slowest |
|---|---|---|---|
| a read arrives | 176 | 769 | 847 |
| it waits for a core | 69 | 381 | 173 |
| its answer arrives | 89 | 298 | 168 |
| a ranking call arrives whole | 372 | 967 | 1,061 |
| it waits for a core | 60 | 332 | 177 |

**A late write waited for the flush that was under way. A late read waited at its own builder,** behind earlier pages, each of which holds the link for 0.3 ms.

## A real page

The simulator sent nothing until a page was made. These are medians of a real builder with 16 copies, in µs from when the page was due, for pages with one write. The two orders took turns every 100 ms in one run, on a crowded machine, with about 1,000 pages each.

| | before | now |
|---|---|---|
| the large requests are handed over | 92 | 94 |
| the other calls have been added | 131 | 133 |
| the write is handed over | 289 | 228 |
| the reads are handed over | 370 | 376 |

A write waited for its page's drafts, because a round that an overload refuses whole must not have started one. But a caller that has heard of no overload refuses nothing. **Its writes now start before the drafts are completed,** as large requests do.

The simulator now hands a page over in the same parts, at the same shares of its time. With the old order's shares, that is **a change of rig, and no gain.** It also costs a builder 7% more sends, since large requests no longer share theirs with reads.
Of the write's 90 µs, 75 went to making a gate for a server that this builder had not written to. A builder that has run for longer is quicker than these shares say.

## What each change gained

These are single runs of 30 ms on 256 servers with four copies, whose cells are as large as the fleet's. The share of late writes is good to half a point. That of all calls moves by 0.01 with a few pages.

| | late writes, % | all calls in time, % | the worst service's |
|---|---|---|---|
| before | 33.0 | 99.875 | 99.897 |
| two flushes in flight, which [no disk format allows](stamps-and-rests.md#not-built) | 17.5 | 99.907 | 99.892 |
| no write waits for a grant, which [an incast does not allow](prefix.md#writes-that-go-whole-by-chance) | 28.6 | 99.889 | 99.911 |
| writes pass all else on their lane and its link | 32.4 | 99.871 | 99.910 |
| responses' sizes are the mean of 512, and not 32 | 32.7 | 99.875 | 99.888 |
| calls run 256 KiB ahead of the builder's port, and not 128 | 32.0 | 99.891 | 99.888 |
| the change of rig, with large requests at 27% and writes at 80% | 26.3 | 99.907 | 99.962 |
| that, and **writes first**, at 58% | 20.1 | 99.909 | 99.947 |
| that, and 256 KiB | 19.6 | 99.924 | 99.949 |

## Pacing further ahead, which lost

A builder lets its calls leave 105 µs before its link has room for their responses, but a busy server takes about 300 to answer. So when pages pile up, each ends later than it has to. "Let calls run further ahead of the port, and keep paced copies fresh" doubled that lead.
That leaves less room for responses that are larger than expected, and the mean of 32 heavy-tailed sizes is often far off. So that mean was made longer too.

| 50 ms with another seed, and writes first | calls in time, % | a call's median and p99, µs | servers' transport, % | packets dropped |
|---|---|---|---|---|
| before | 99.916 | 711; 1,423 | 45.7 | 43 |
| 256 KiB ahead, and a mean of 256 | 99.934 | 683; 1,343 | 44.9 | 0 |

Alone, the longer lead dropped 0 and 56 packets in the two runs above, against 0 and 24. `incast` on 64 servers dropped none with either.

**It is not kept.** A page's responses then come in a larger burst, and a rack's uplink may have less buffer than a port. On `oversubscribed` at a quarter of its load, with an eighth of the usual buffer, it dropped 2,181 packets and kept 94% of calls in time, which failed an existing test. It was not timed on a real builder.

## A higher rate

At 2,400 pages a second, and still with the longer lead, 20 ms on the 256 kept 99.34% of calls in time. The servers' cores give way first: they were 93% busy, 57 points of that in the transport, and two thirds of the writes were late. A page takes its servers about 130 sends, of which 60 are for its 30 ranking calls. Fewer copies add sends, and were not run.

## What stands in the way

- **The flush under way.** A fifth of the writes are still late, and two flushes in flight would halve that. The real log lost by overlapping them.
- **The simulator's hops are not the real ones.** It wakes the store's thread for each input and sends notes from a lane, where a real core does both at once. We left that, since a real commit takes longer than a simulated one all the same: 1.4 to 1.6 ms against 1.2.
- **It still pays twice for feeding copies.** By calculation that is a twentieth of the transport.
- **A copy's thread is no cheaper for each write.** A third of its time is in the allocator's slow path, [as before](copy-costs.md#applying-a-write).

With what is kept, the 256 hold 99.909 and 99.916% with two seeds, which is little room. [The table](where-the-time-goes.md) has the later runs of the 1,000.
