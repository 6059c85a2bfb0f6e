# An overload by large pages was never taken for one

**How it showed.** Evenly spaced pages of 50 calls of 400 µs were sent to a real server of two cores. At 1.1 times its capacity 5 of 440 pages were whole, and at 1.5 times none.
No page was shed: each lost its last calls to their deadline. The same work in pages of 10 calls was shed as promised. `98c567c` does the same.

**Who found it.** A tester of the promises.

**Cause.** The load is sampled as calls come, and a sample speaks for 5 ms at most, so that a stall does not pass for an overload. The rest of a gap counted as time without a queue.
With pages over about 6 ms apart the load stayed under 0.9, although the queue never emptied.

**Fix.** While every sample finds a queue, and a call has lately been refused for its deadline, [the gaps count as queue too](../../docs/control.md#cutoffs), for up to 10 ms each. So five pages in a row show an overload, and no one stall or burst does.
It takes a refusal to begin that, so a load that is served whole never meets it.

We tried two other things.

- Counting a queue until the latest start of a call that it had refused. That missed pages of 15 ms at 1.1 times capacity, whose refusals come after the next page.
- Resting the cutoff's fast loop while a page comes in, so that the page does not shed its own last calls. On real cores it gained no more than runs differ by.

**Test.** `a_lasting_overload_by_large_pages_sheds_some_and_serves_others_whole` had 10 whole pages of 200 without the fix.
`large_pages_that_are_all_in_time_are_not_shed_for_a_queue_that_never_empties` fails if it needs no refusal to begin.

**Cost.** Fewer calls are answered, since a cutoff leaves the cores idle between pages. These are the tester's pages on real processes, in runs of 3 s on a shared machine, in which the server had time for about 245 of the first kind and 200 of the second:

| page | offered | whole pages, before | now, in two runs | calls answered, before | now |
|---|---|---|---|---|---|
| 50 calls of 400 µs | 330 | 11 | 78, 80 | 12,293 | 6,415, 8,021 |
| | 450 | 0 | 62, 78 | 10,716 | 6,716, 7,084 |
| 200 calls of 100 µs | 330 | 1 | 22, 42 | 40,070 | 16,203, 17,450 |
| | 450 | 0 | 16, 38 | 40,433 | 13,313, 18,579 |

**That is only 8 to 33% of the capacity in whole pages,** where pages of 10 calls kept half or more. A cutoff takes pages at random times, and two of these that come together cannot both be in time. We have not found what else is lost on real cores.
Right at capacity, a run can tip into shedding and lose pages that would have been whole: of about 210 pages of 200 calls, 47, 55, 64 and 190 were whole in four runs, against 26, 92, 155 and 166 before.
At four fifths of capacity, straight after a second of overload, 259 of 275 were whole, against 273, and all 325 pages of 50 calls were, as before.
Pages that are too large ever to be whole are now shed too: with a tenth of the CPUs' time stolen, as few as a tenth as many of their calls were answered.

On one simulated core, these are the shares of its time that went to whole pages, before and now, with a timeout of 20 ms:

| offered | 80% | 95% | 110% | 150% | 200% | 500% |
|---|---|---|---|---|---|---|
| pages of 10 ms, evenly spaced | 80, 80 | 95, 95 | 2, 61 | 0, 62 | 59, 57 | 39, 39 |
| at random times | 54, 54 | 55, 50 | 55, 51 | 49, 48 | 37, 43 | 38, 41 |
| pages of 15 ms, evenly spaced | 79, 79 | 94, 94 | 1, 34 | 0, 28 | 0, 34 | 20, 27 |
| at random times | 40, 40 | 40, 40 | 43, 42 | 39, 32 | 31, 31 | 23, 29 |

Single calls of 8 ms, with a timeout of 40, are shed sooner too, and up to 15% fewer are answered past capacity.
Simulated slices of `steady` and `overload`, at 0.8, 1, 2 and 5 times their capacity, from a cold start and in a step, answered exactly the calls that they did before.
