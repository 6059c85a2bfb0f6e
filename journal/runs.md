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

## On real processes

    cargo run --release --manifest-path interop/Cargo.toml --bin narrow -- page    # or batched; --leaves 1 --work-us 10 --open-pages 4

Pages have 300 calls. Each leaf has two CPUs and floating threads, on loopback, on a quiet 32-vCPU guest. Only oncue encrypts. Each cell is three runs of 2 s, in turn, and CPU is in µs a page, outside handlers.

| | | tonic, batched by hand | a `Page`, before (`576af9e7`) | with runs (`c51cc5a8`) |
|---|---|---|---|---|
| four leaves, 45 µs, four pages open | pages a second | 543, 540, 545 | 446, 458, 470 | 487, 495, 505 |
| | the builder's CPU | 908, 952, 863 | 2,422, 2,536, 2,360 | 1,716, 1,949, 1,664 |
| | the leaves' | 963, 989, 890 | 3,847, 3,608, 3,160 | 2,103, 2,136, 2,020 |
| one leaf, 10 µs, four open | pages a second | 541, 543, 575 | 323, 379, 399 | 439, 436, 486 |
| | the builder's CPU | 334, 382, 320 | 2,300, 2,447, 1,917 | 1,145, 1,192, 998 |
| | the leaf's | 541, 510, 404 | 3,079, 2,167, 1,938 | 1,339, 1,373, 955 |
| four leaves, 110 pages a second | a page's p50, ms | 4.85, 4.96, 4.97 | 6.21, 6.35, 6.56 | 6.23, 7.45, 6.05 |
| | the builder's CPU | 1,061, 1,342, 1,284 | 2,953, 3,190, 3,365 | 2,141, 3,315, 2,189 |
| | the leaves' | 1,091, 1,178, 1,114 | 5,212, 4,657, 4,796 | 3,196, 3,827, 3,043 |

**The aim was as many pages as tonic with no more CPU, and it is missed:** 80 to 93% of the pages, at 1.7 to 3.4 times the CPU. `peak` on the cluster of 8 at 1,600 kept 99.82, 99.70 and 99.88% in time, from 99.74, 99.62 and 99.57.

In a profile of one leaf, about a third of what is left is the kernel's sends, polls and wake-ups. The rest is some forty steps of 30 to 200 ns for each call. A page also needs three or four recalls at each of four leaves, and each wakes the builder and opens its followers anew, which took it 40 to 100 µs.

## Sleeping cores

A trace of system calls showed three wastes on floating threads. They were mended together with the change to one lane, and that step did not show by itself: `afdb4537`, without it, made 500 to 505 pages a second on four leaves on another guest, where tonic made 542 to 546.

- Every sleeper woke for every timer. Now one keeps the alarm.
- An idle host looked round every 5 ms. One that makes no calls now does so every 25 ms, since its callers' probes wake it.
- A core spun at a lock whose holder had lost its CPU. It now sleeps for 100 µs.

**Two threads on one CPU.** A lone page should take 2.3 ms, and took 6 or 7. On a busy machine 99% of the threads that a core woke then ran on its own CPU, half of them after 0.8 ms or more.
In `d977251f` each floating thread of a leaf is kept to CPUs of its own. At 110 pages a second that took the median from 7.58, 7.23 and 7.21 ms to 3.42, 3.10 and 2.81, the p99 from 18 to about 6, and a quarter off the CPU. One leaf that never slept did not change.
Threads that a handler started would inherit those CPUs. So what ships keeps a thread to them only while it sleeps, and only on a loaded host that has services. That form was not timed on a quiet machine. On one with four times as many busy threads as CPUs, 18 and 59 of 220 pages had holes, against 123 and 144 without it.

## Other interfaces

Whole pages a second at `d977251f`, on four leaves with four pages open, on a guest with some steal:

| | |
|---|---|
| tonic on oncue; on HTTP/2 | 395, 380, 352; 198, 178, 180 |
| single calls | 332, 337, 332 |
| requests of 2,000 bytes and answers of 8,000: a `Page`; tonic, batched by hand | 309, 277, 265; 459, 427, 413 |
| an attached service | 104, 91, 177, and **96, 59 and 40% of its pages had holes** |

## Attached services

Their reads join runs too. On a busy machine that took the leaves from 238 sends a page to 137, in one pair of runs. Each call is still handed over by itself.
Their holes did not come with runs. [Any closed loop had them](bugs/a-deep-closed-loop-has-holes.md) once its pages queued for over half of their timeout.

## The rules of followers

A page can bring a server more work than it could start within the limit. Once a read needs a grant, the next attempts of its batch *follow* it, if they are reads of the same method and priority, of up to 4 KiB,
and their page has at least eight other calls to that service there. They get no records, and share their leader's place in line. One leader has at most 255 followers, and an eighth of its timeout of work.

`Followers` goes with all that is said of the leader. Those attempts are over, and have not run. Each time the leader is due, the server *recalls* as many as fill its queue to five eighths of the limit, and it grants the leader last.
Their caller sends them whole, as new attempts, which are admitted as granted requests and keep their age. If the leader ends, the rest are sent as any read is, or end as `Busy` if only an eighth of their time is left.

The answers to such a batch leave with its next recall or its last answer. They wait for three quarters of the limit at most, or until they are 48 KiB.
