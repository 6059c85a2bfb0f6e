# Batches

**The problem.** The protocol took 5.6 µs of a builder's 19.6 for each call, with no large step. Every call had a record, an attempt of 300 bytes, and a timer that was set twice and cancelled.
It also wrote five or more cache lines that all lanes share. And a builder made 0.9 sends a call, where the servers that a page touches explain about 0.7.

Times of the protocol alone are from `examples/call_cost.rs`, on one warm core of a loaded 32-vCPU guest, so only their ratios mean much. Simulated figures are of `peak` on 300 servers, with two seeds.

## One record for a batch

| option | |
|---|---|
| probe, hedge and refuse whole batches | A fleet's batch has calls for different shards, so a hedge splits it. Every rule of recovery would have been written again. Not built. |
| keep the attempts, and make each cheaper | The profile is flat, and that had been tried. |
| **a call starts in a batch, and is *promoted* to an attempt when anything unusual happens** | Chosen. The rules of recovery are untouched. |

| calls a batch | 1 | 2 | 8 | 64 |
|---|---|---|---|---|
| the caller's ns a call, with the lean wire | 1,168 | 1,146 | 1,087 | 1,122 |
| with batches | 856 | 702 | 556 | 501 |

The lane forms batches by session, so the interface did not change, and single calls share them too.

## Waiting for the port

Over half of all calls waited for room for their responses, one by one, and each lane looked again every 20 µs. That split a server's calls over several sends.

| design | sends a call | p99, µs | p99.9 | |
|---|---|---|---|---|
| call by call | 0.906, 0.900 | 1,263, 1,191 | 1,887, 1,791 | |
| lumps of 32 KiB, for whichever lane looks first | 0.791, 0.789 | 1,279, 1,207 | 1,959, 1,799 | Both tests of a hot key's neighbours failed, at 99.84 to 99.89%. A lane could lose to later pages again and again. |
| **a lump books the link, and is told when to leave** | 0.752, 0.749 | 1,183, 1,127 | 1,807, 1,767 | The neighbours keep 99.96%. This row also has small reads wait for their batch, and brief reads at the server. |

Booking is one compare-and-swap for a lane's part of a page, needs no timer, and is first come, first served over all lanes.

## What lanes share

Each response moved three shared means, and wrote its route. A route is now written only while its server reports load or a short prefix.

For the means we first learned from one response in 16. Simulated bursts with holes rose from 120 of 1,800 rounds to 129: a method whose responses change size within a burst was followed 16 times as slowly.
Now a lane adds up 16 responses, or 64 KiB, and passes on their mean with their weight. That gave 120 again.

A lane also prefetches its part of a page, with the routes and sessions, and a request's credit goes back every 16 KiB, not with each datagram. Neither was timed by itself.

**All of that together, on real processes,** in turn with the start of this work, three runs each. The right column also has brief reads, one flush and quicker pages, so it is not the gain of batches.

| calls within 2 ms | before | after |
|---|---|---|
| cluster of 8 at 1,600 | 93.1, 97.9, 96.0 | 99.53, 99.80, 99.85 |
| one builder at 1,000 | 96.9, 97.6, 97.0 | 98.33, 98.51, 99.43 |

## The rest of a batch waits as one

A page of 300 calls to a few leaves has most of them deferred. Each then had a record, a place in line, a timer and five frames, at both ends.

| design | a page of 250 reads of 50 µs, on one core | |
|---|---|---|
| all that follow a deferred read wait behind it, and come again as new calls | 2,480 deferrals, 93 grants | Only about three fitted each time, and the rest went back. |
| **groups of as much work as one grant may bring, which come as granted** | under 250 deferrals and 40 grants | chosen |
| one record for a range, granted a few at a time | not built | It needs its own repair of loss. A leader that is an ordinary call brings that along. |

Followers' attempts are closed, and come again under new numbers, so a stale `Followers` means nothing. That is also why writes do not follow: if the frame were lost, a probe would be told *forgotten*, and the write would be in doubt.

Three mistakes showed in simulated bursts. Followers were cut to the short prefix of a busy service, and so needed a grant each. They were refused in the last eighth of their time although their server had asked for them.
And one that had already moved to another replica used up its six attempts. With the first two mended, 373 of 5,400 rounds had holes, against 380 without followers.

**On real processes,** three runs in turn: `narrow` on four servers at twice its rate took 5 to 7% of the servers' cores for transport, where it had taken 11 to 13%, and 1.5% of the builder's, from 3.3%.
Hand-batched gRPC takes 2 to 3% and 0.5%, so that target is still missed. The cluster of 8 at 1,600 did not change.

Holding every answer of a long batch for a quarter of the limit, to share sends, is `95124a20`. It was taken out untimed, since 56 of 408 hard bursts then had holes, where 51 are allowed.

A test of pages under loss also found an older fault. An attempt is not overdue while its server is answering earlier ones. When one datagram with a dozen answers was lost, each probe's answer made the rest wait again,
and the last missed its deadline. Now no attempt is thought to wait for its turn once a datagram is known to be lost.

## The grant's round trip

**Credit ahead was not built.** It must fit the port's buffer over all callers. An incast of 500 prefixes takes three quarters of that, which leaves 128 KiB: a dozen ranking requests, for 2,000 callers that each send one every 33 ms.
A cluster of 8 has about six sessions at a server, and each page brings 40 KB, so a quarter of its ranking calls could have gained.

A page announces its large requests before it makes the rest, and that hides the grant. On a real builder the median ranking call was granted at 177 µs and answered at 524, before the median read.
Its tail came after the grant, in the queue for the builder's own link: 2,635 µs at p99.

| tried for that tail, on 8 simulated servers at 2,300, one seed | ranking's p99.9, µs | all calls within 2 ms |
|---|---|---|
| as it is | 1,607 and 1,775 | 99.93 |
| requests age from their page's start, and size does not count | 1,679 and 1,767 | 99.89 |
| the same, 2.5 times as fast | 1,695 and 1,799 | 99.88 |
| 5 times as fast | 1,703 and 1,783 | 99.92 |

None was kept. But granted bytes left that queue only when their lane had nothing else to send, so a lane that was short of CPU served all the small calls of later pages first. They are now released before each send.
On a real builder, late ranking calls then fell from 2,086, 2,722 and 1,348 in each million of all calls to 992, 455 and 530. All calls within 2 ms were 98.40, 99.18 and 99.03%, against 98.41, 98.29 and 99.31.

## Sizes and records

A lone small call takes about 76 bytes besides its request and 57 besides its response, and a further one of the same method takes 3 or 4 each way.

A caller keeps one record and one timer for a batch. A call gets its own only if it needs a grant, is overdue, or hears anything but its answer in order. Each call has its own outcome either way.
