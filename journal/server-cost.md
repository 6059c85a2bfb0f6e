# What is left of a server's cost

## The problem

The aim is a server whose whole CPU is at most 1.3 times bare UDP's on sockets, and 1.1 on the direct path. **Both are missed: it is about 1.7 and 1.3,** from 1.83 and 1.5.

At 1,200 pages a second on a full slice, bare UDP takes 39% of the cores, of which 12 are its handlers. 1.3 times that is 51. Our handlers take 18, with their look-ups and the store's writes, so the transport could have 33. It has 48 on sockets, and 33 on the direct path.

## Where it goes

One profile of `steady` with [brief reads](brief-reads.md), on five cores of an Intel guest, in µs a call. Receiving and the loop are what is left of the meter's total, since a profile cannot tell them from polling.

| | µs | could it go? |
|---|---|---|
| the kernel's send, 1.12 times a call | 7.2 | Only the tenth that is grants, and [those keep an incast out](prefix.md). Bare UDP sends once. |
| receiving, the loop and the scheduler | 3.0 | Bare UDP pays about half. |
| taking a datagram in | 2.7 | Two fifths is cache misses on a session that was last used 15 ms ago. A quarter is ranking calls. |
| packing and granting | 1.5 | A little. |
| encryption | 1.2 | No. |
| **transport** | **15.6** | |
| the workload's own work | 5.0 | No. |
| the look-up, and the copy of its value | 2.3 | Five cache misses in a row, and the value's. |
| the store's engine, for 0.3% of calls | 0.9 | |

On 16 cores the same calls cost more, mostly in the kernel's send. The direct path saves 15 points of the cores, or 7 µs a call, and still pays for the shaper, the switch and the far end. So our own code is about 7 µs of the 21, and sockets would reach 1.3 only if nearly all of it went.

## Small steps

None shows by itself in a run, which varies by 1 µs. The figures are from profiles before and after, which were not taken at one load, so they are rough.

| step | µs a call |
|---|---|
| Prefetch the whole session once its key is known. | its two functions, 1.0 to 0.7 |
| Prefetch a node's lines together, and an item's first ten before its length is known. | the look-up and the copy, 1.6 to 0.9 |
| `sendto` for a lone datagram, and system calls without the C library's cancellation points. | about 0.1 |
| Read both clocks before a poll only every 100 µs. | two of an empty poll's readings are gone |
| Walk the trie for all of a `get_batch`'s keys at once. | not timed |
| No task for an async handler that has not lately waited. | not timed |

The first four together, on a full slice at 1,500, took the transport from 62, 63 and 60% of the cores to 57 and 59, which is about 1.2 µs. The third run met a bout of steal.

## A few leaves, and calls that are not brief

On `narrow`, with four leaves of two cores, the servers' transport took 11 to 13% of the cores, against 2 to 3% for gRPC with the page batched by hand. Deferring the rest of a batch together made it 5 to 7%. **The gap is not closed.**
Its calls take about 43 µs, so none is brief. A page brings each leaf 1.6 ms of work for each core, and no handler may start 1 ms after its request came. So 82% of the calls are dropped,
granted and sent again, where gRPC's one request simply runs for as long as it needs.

The cost is in sends. In the simulator a leaf made 0.42 of them for each call, and 0.20 once the rest of a batch waited behind its first deferred read and the [one controller](one-controller.md) was in. gRPC makes 0.013.
We guessed that grants left in runs that were too short, and let the queue drain further before each run, or fill further in it:

| simulated | the leaf's sends a call | the builder's | a page's p50, µs | admitted and then late, of 600,000 |
|---|---|---|---|---|
| **as it is** | 0.203 | 0.097 | 2,495 | 57 |
| grant from half as long a queue | 0.194 | 0.090 | 2,623 | 31 |
| from a quarter | 0.198 | 0.085 | 2,863 | 55 |
| from half, and fill to 1.5 times | 0.188 | 0.081 | 2,671 | 123 |
| from half, and fill to twice | 0.182 | 0.070 | 2,751 | 784 |

The guess was wrong, and none was kept. We think that most of the sends that are left are answers, which wait for each other for 250 µs at most: six calls on one core.

The next design was [runs](runs.md).

Reads went back to the C library. The test of jumping clocks shifts a process's wall clock there, with the stamps of its datagrams, and without that every datagram looked years old.

## What our send does that bare UDP's does not

Next to nothing. In one profile of a slice, on a machine that was busy with other work, 9,225 samples were in the kernel's send. About 84 were `__ip_dev_find`, which checks the address that we bind and bare UDP does not.
None of the 24 largest functions above the qdisc was for an IP identifier or a control message. The largest were the guest's cgroup hook and `skb_set_owner_w`, which any UDP socket pays. Our own code was flat too: the largest
step that is not polling or copying was finding the session, with 1.1% of all samples. A poll now sets up only the headers that the last read used, which was not timed. We did not reorder the session's fields, since all its lines are already fetched at once.

## Beside bare UDP, on 16 cores

One profile of each at 1,200 pages a second, on a quiet AMD Zen 3 guest, in µs a call. `43da0db6` has the script. Our cores were 72% busy, and bare UDP's 42%.

| | bare UDP | oncue | |
|---|---|---|---|
| send: the socket, with the guest's cgroup hook | 1.3 | 2.5 | We think that the hook's table has a row for each peer. We have 2,000, and bare UDP 13. |
| send: the route, the packet and IP | 2.5 | 2.5 | |
| send: the shaper | 3.1 | 4.8 | Waiting for its lock is 1.2 and 2.5 of those. |
| send: the switch, and the far end's receiving | 3.2 | 4.2 | |
| **all of the kernel's send** | **10.1** | **14.0** | 1.4 is the grants. |
| receiving, the loop, and for us the protocol and encryption | 3.2 | 9.6 | |
| handlers | 5.4 | 8.4 | Ours look a key up, copy its value, save writes and check requests. |
| **all** | **18.7** | **32.0** | 1.3 times bare UDP is 24.3. |

So the sends, bare UDP's own receiving and our handlers come to 25.6 µs. **On this guest, sockets would miss the aim even if the protocol and the encryption cost nothing.**

A profile with whole stacks divides our own part. It is of seven cores of an Intel guest at 1,500, where the transport took 14.7 µs a call and the handlers 8.3.

| transport | µs | handlers | µs |
|---|---|---|---|
| the kernel's send | 5.9 | the workload's work | 5.0 |
| sealing and opening | 1.1 | the look-up | 0.8 |
| finding the session | 0.4 | the response, and the count of hot keys | 0.4 |
| ranking calls: their records, pieces and admission | 0.7 | the benchmark's hash, and its record of waits | 0.3 |
| the rest of taking a datagram in | 0.9 | writes | 0.2 |
| answers, grants and packing | 1.2 | | |
| queues and accounts | 0.4 | | |
| the store's notes and pulses | 0.3 | | |

The rest is the kernel's receiving, the loop, and the profiler itself. No function of ours but the look-up, the session's search, the cipher and copying takes over 0.2 µs.

## Steps against cache misses

We guessed that misses between cores are what makes the AMD guest dearer. `1daf36af` has all of these.

| step | result | kept |
|---|---|---|
| A granted read of up to 64 KiB gives up its record once it is whole, as a batch's reads did. Its answer is not kept, so no later datagram has a cold record to free. | The protocol's samples, over those of the kernel's send, were 0.63, 0.52 and 0.56, against 0.59, 0.61 and 0.63 before all the steps, and 0.61 twice with only this one off. That is about 0.3 µs, on a busy Intel guest. | yes |
| A core sends on its own socket, whichever lane it answers for. A core that takes a lane's lock after another prefetches the lane's state. | `hot-cpu` cost 34.3, 27.2 and 28.8 µs a call with both, and 31.7, 28.0 and 28.2 without. | no |
| A service's sums of work share one cache line. An empty queue begins again at the start of its memory. A core with no work skips the search for some. | Not timed by themselves. | no |
| all together | `steady` at 1,200 cost 21.7, 20.9 and 22.1 µs on the AMD guest, against 20.3, 21.2 and 21.8. | |

So the guess bought nothing that a run can see. With the first step a lost answer costs its request's bytes and its run again, and the session then keeps its answers for 50 ms.

A profile of `narrow`'s leaves was as flat. Outside handlers, copying was the largest part, then the allocator, and then waiting for the lane's lock. Nothing was changed for them.

## With 16 copies

A slice of `peak` at 2,000, with bundles and all its keys, takes 68 to 77% of the cores on the AMD guests. The workload's own work is 18 points, and its 230,000 sends a second are about 24, at 17 µs each. So **the floor on sockets is about 42**, before anything is received or looked up.
In a profile, the largest function of ours was the look-up, with 6.4% of all samples. Copying had 2.5%, and no other had more.

The look-up was dear because **only 3.5 of the server's 19 GB were on huge pages**. It turned them off once its disk was loaded, and its read copies were filled after that. It now turns them on again for the fills of its first five minutes.

| | small pages | huge pages |
|---|---|---|
| one look-up after another among 6 million keys, ns, in turn on a busy machine | 1,411, 1,534, 1,298 | 924, 931, 854 |
| the slice's handlers, % of the cores, in one run each; the first was being profiled | 34.9 | 32.1 |

By the first row it saves 1.4 points, and more for the copy of the value. The price is that any thread of a server may meet a huge page's slow first touch during those fills, which we did not time. Copies that are filled later stay on small pages, since the server is then carrying its load.

## Not built

- **Looking a bundle's keys up together,** which was [built later](copy-costs.md#a-turns-reads-wait-together). With 16 copies a send has 2.6 calls, so their waits for memory could overlap, for up to 2 points. They are of different services, so each would need a hook that runs before its handler, once for each level of the trie.
- **Prefetching the keys of a whole read of the socket.** In a fleet a read brings one or two calls, for different caches, so there is nothing to overlap. In a small cluster's batch it might save 0.4 µs a call, which is 13 µs of a page's 700.
- **A table of hints from a key's hash to its leaf and item.** It would make five misses two, for about 0.9 µs. It costs 8 bytes a key, and a second structure for every write to keep.
- **`sendmmsg`.** A system call's entry is 0.5 µs of a send's 6.5, and [io_uring showed no gain](datapath.md). It would also hold answers back.
- **A connected socket for each caller**, to keep its route. The route is 0.25 µs, and there are 2,000 callers.
- **Fat link-time optimisation, with one unit of code.** It might suit so flat a profile, but was not timed. We gave the build up after 11 minutes on a busy machine, where the usual one took 3 to 5.
- **A faster hand-over to attached services.** Two thirds of it is [two context switches](isolation.md).
