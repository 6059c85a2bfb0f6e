# Runs: a page of many calls to a few leaves

## The problem

A team that batches its gRPC calls by hand pays for one request to each leaf. On `narrow`, [our leaves paid two or three times as much](server-cost.md#a-few-leaves-and-calls-that-are-not-brief), and on floating cores four times.
A page brings a leaf more work than it may start within 1 ms, so most calls were dropped, granted and sent again. Each then had a record, a claim, a timer and a queue slot, and its answer left nearly alone.

That limit is a promise, so a leaf needs a round trip for about each half millisecond of a core's work. The aim was that a round costs one send each way, and nothing for each call but its bytes.

## What we built

| question | options | chosen |
|---|---|---|
| Where do such reads wait? | In the lane, as brief reads do, which would have needed a second fair queue. | In the core's queue, as a *run*: one job of up to 150 µs, with one claim. A job of one request is the old case, and brief reads go through the same loop, so a core has one way to start a handler where it had two. |
| Which reads need no record? | Only those of large batches. | Every whole read of a method whose last 16 calls each ended in one short turn. One that needed a record, to be put together or to lead, gives it up once it is whole. |
| How is the rest granted? | In groups of a fixed size, each with a leader, as before. Calls of 200 µs got no followers that way. Or by a record for a range, which needs its own repair of loss. | One leader, which is granted *last*. Each time it is due, as many followers are recalled as fit at that moment. The frame's counts are cumulative, so the next one, or the leader's probe, repairs a loss. |
| Larger requests? | Only those of up to 340 bytes followed. | Up to 4 KiB, and a recall takes credit of the link too. It was 16 KiB at first. Of 2,700 simulated bursts, 565 rounds then had holes, against 525 at 4 KiB, 540 at 340 bytes and 523 with no followers. We think that is because a recalled request passes its caller's queue for the link. |
| When do answers leave? | After 250 µs at most, as before. | With the batch's next recall or its last answer, and after 750 µs at most. Its caller allows two limits of silence once it has heard of followers, or it would probe every round. |
| How many lanes? | One more for each 20 calls, as before. | One for a service's first 176 calls. The server spreads them over its cores. |

## In the simulator

`narrow` on four servers of two cores, at 400 pages a second. The first three rows are two seeds of 5 s, or one of 10 s.

| | the leaves' transport, % | calls a send | the builder's, % | a page's p50, µs |
|---|---|---|---|---|
| before | 1.99, 2.14 | 4.8 | 0.63, 0.68 | 2,943, 3,135 |
| runs, recalls and held answers | 0.86, 0.93 | 11.3 | 0.46, 0.50 | 2,927, 3,103 |
| and one lane | 0.65 | 15.9 | 0.39 | 2,975 |

`peak` on eight such servers did not change: 99.978% within 2 ms, on both seeds, before and after.

**It made more calls late.** 800 in a million were admitted and then found too late, from about 60, where the SLO allows 100. They are sent again, so none failed. We guessed that granted calls were admitted too near the limit,
but a margin of a fifth there changed nothing. Most were recalled calls whose room a new page had taken meanwhile, so a new batch is now admitted behind granted work. The rest were stalls of one of the two cores, and errors of the mean cost. Those depend on how far a recall fills the queue:

| filled to, of the limit | 0.5 | 0.6 | 0.66 | 0.75 | 0.85 |
|---|---|---|---|---|---|
| the leaves' transport, % | 0.86 | 0.74 | 0.69 | 0.65 | 0.63 |
| late, in a million | 29 | 54 | 87 | 241 | 1,233 |

We chose 0.625. Letting the queue drain to half as much before a recall saved 2% of the sends and doubled the late calls, so that stayed.

**A call's own latency is a little worse,** since its answer waits: the median went from 1,615 to 1,687 µs. A page's is the same.
