# Single calls that start together, and large messages

## The problem

A program that starts 300 calls and joins them has made a page, but has not said so. On `narrow`, with four pages open, it served 332 to 337 pages a second where a `Page` served about 500.

Each call drew a rank of its own and named no siblings. So its server deferred, granted and answered it alone, where a page's calls [follow each other and run together](runs.md). Each also woke a sleeping core.

## The options

| question | options | chosen |
|---|---|---|
| When does a burst leave? | When its first future is polled, which breaks "starts at once", and tonic's futures are each polled as they start. Or after a wait that doubles with its age, which on paper made 5 batches of 8. | At once, as before. Calls that come during a lane's send share its next. |
| Who counts the siblings? | The client, which would need a table of servers for each thread, and would miss attached services. | The session, as it packs: the open calls of one method and rank, with no gap of over 100 µs. |
| What rank do they have? | One for each 500 µs of a thread, which would also lump a busy thread's unrelated calls. | One for up to 320 calls that a thread starts with no gap of over 25 µs. |
| Which calls wake a core? | Only one that finds the mail empty. A core that stalled as it woke would then hold up the rest for 5 ms. | That one, and one every 100 µs. |

We first had no gap in the session's count. A call of a fixed rank then joined a burst of 1 ms before, and waited for all of it. The same test showed [an older fault](bugs/a-lone-call-waited-for-a-whole-batch.md).

## What it gains

**Single calls served 501 and 493 pages a second,** on another quiet guest. A page of them cost the builder 2,852 µs and the leaves 2,277. The three changes were not timed apart.
In the protocol's test, 120 calls are answered in at most 28 datagrams, and in over 100 if their ranks differ.

## Large messages

With requests of 2,000 bytes and answers of 8,000, every call was held for its builder's port, four at a time. So a page left in dozens of sends, and each had its own leader at the leaf.
That pacing protected nothing, since all of such an answer but its first packet has room set aside or waits for a grant. A call whose request is as large as that packet is no longer held.

| two runs each, in turn | pages a second | the builder's µs a page | the leaves' |
|---|---|---|---|
| held | 325, 328 | 7,300 | 6,960 |
| not held | 373, 378 | 6,500 | 5,800 |

Hand-batched tonic served 413 to 459 on another guest, over a loopback that nothing shapes. Our pacing for 10 Gbit/s allows about 490.
Most answers still need a grant, since a method may set aside only 256 KiB. Five times that room cut the grants to a sixth, but it would not fit a real port.

## What is left

**A `Page` still costs its builder twice the CPU of hand-batched tonic.** On a busy machine, 43% of it was our code on the lanes, 31% the kernel's wake-ups, polls and sends, and 10% copying and allocating there. No line of ours had 1%, but for 2.5% of spinning at lanes' locks.

**A slice's generator still fills near 1,800 pages a second.** It plays 2,000 builders, so each call finds its builder's client, session, routes and estimates cold. A profile showed some twenty such misses, each under 1% of the samples. Its calls come from different builders, so none of this applies to them.
