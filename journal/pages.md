# The page as the unit

## The problem

A page was 300 calls that happened to start together. Each had a slot with a lock, an entry in a table for cancelling, two shared counts and a push onto its lane's mail.
`fan_out` took only one method, could not stop at a deadline, and drew each call's replica alone, so a page touched 259 servers of 1,000. And the benchmark used none of it:
it started calls from the host's own polling cores and heard their ends there, so no task was ever woken and no response ever crossed to another core.

## What was built

`Page` gathers calls, and sends them as a *round*: it chooses all their replicas, puts the largest requests first, and hands each lane one *piece*.
A piece has one count on the page's record and one entry for cancelling. The calls that end in one step of a lane reach the record under one lock, which no other core takes.
The task is woken when the number of ended calls reaches the number that it waits for. `Batch` and the protocol's table of cancel IDs are gone.

A read of the store can take several calls. If the task made the second, it would have to be woken for the first, or the second would wait for the rest of the page.
So a `Reviewer` sees the response on the core, and the page hears only how the read ended.

Still there for each call: the count on its shard's replicas, and its timer for probes and hedges in the protocol.

## Choosing replicas

The choice is a greedy set cover. On `peak`'s placement a page touches 173 servers of 1,000, as the mean of 200 pages in the test.

At first a server could be given `log2(servers) / 2` calls for the cover's sake on a cluster of any size, and the largest requests chose first. Two of the simulator's tests then failed.
On 24 servers a page touches them all anyway, so the cover saved nothing and only put ranking calls on one server in pairs.
These are the late calls in 10,000 of the worst service beside a hot key, for seeds 1 to 12, with scattered rankers. The SLO allows 10.

| | |
|---|---|
| a draw for each call, as before | 1, 0, 1, 0, 0, 5, 2, 0, 0, 2, 0, 4 |
| a cover on any cluster | 1, 0, 2, 0, 2, 0, 14, 7, 0, 1, 0, 12 |
| dealt out in proportion to the weights | 0, 0, 1, 1, 0, 0, 2, 0, 0, 0, 0, 1 |

So a page with a call for each server in its reach is only dealt out, which is more even than the draws were.

## What users get

The rigs now spawn a tokio task for each page. All figures are from an AMD EPYC guest that others were using, in runs of 2 or 3 s in turn, so they are rough.
"Before" is the old generator, which had all of a builder's cores for its host. It sent in waves of 48 while it made the rest, and woke nobody. No run held the SLO.

| | | within the limit, % | p50, µs | sends a page |
|---|---|---|---|---|
| `peak`, cluster of 8, scale 0.6 | before | 99.64, 99.55 | 435, 445 | 62, 59 |
| | after | 97.78, 99.22 | 799, 751 | 43, 43 |
| `steady`, cluster of 4, 10 ms, scale 1 | before | 94.04 | 791 | 105 |
| | after | 99.18 | 947 | 61 |
| the same, scale 2.25 | before | 30.0, 28.4 | | 50, 45 |
| | after | 31.4, 32.2 | | 38, 40 |
| `peak`, one builder, 500 pages a second | before | 98.16, 97.26 | 759, 799 | 339, 345 |
| | after | 75.45, 80.31 | 1,631, 1,591 | 224, 226 |
| the same, 1,000 | before | 41.5 | over half were lost or late | 571 |
| | after | 71.1 | 1,615 | 227 |
| `colocated`, cluster of 8, scale 0.4 | before | 97.42 | 787 | 108 |
| | after | 92.69 | 1,031 | 101 |

At scale 2.25 the slowest outcome took 23.6 and 22.5 ms, counted until its task ran.

**A page costs fewer sends, so it does better under load, and it starts later, so it does worse without.** The medians of its stages, in µs, from clock readings put into the task:

| | cluster of 8 | one builder, 1,000 servers |
|---|---|---|
| from its time until its task runs | 90, 107 | 177, 134 |
| making 300 requests | 110, 126 | 354, 310 |
| `send`: the cover, the pieces and starting the writes | 82, 91 | 326, 286 |
| from then until its last outcome, which may be a write's | 1,427, 1,433 | 1,732, 1,666 |
| until its task runs again | 96, 114 | 190, 144 |
| checking the answers, which is in no latency | 229, 269 | 363, 318 |

Nothing leaves during the first three. The profile of the second and third is of cache misses: a shard's place, position and count, each route's silence and load, and
buffers that another core last read. With 1,000 servers none of those is still in the task's cache from the page before.

## What was tried

| | result | |
|---|---|---|
| `send` after the ranking calls, and then after every 100 | One builder at 500 had 90.2 and 92.0% in time against 70.7 and 82.3%, for 280 sends against 224. The cluster's p50 was 647 µs against 799. | A user can do this. The rigs do not, since an overload should refuse a page before any of it leaves. |
| a message of up to 56 bytes kept inside its `Buffer` | The stall on each request's cold buffer, 50 µs a page, left the profile. We could not time it apart from the noise. | kept |
| reading shards and routes in short loops, to overlap their misses | A page left after 899 and 771 µs, against 895 and 883. | dropped |
| one builder of 8 lanes and 2 workers | 98.44 and 98.41% on the cluster, but its one link would carry 1,600 pages a second where the workload's carries 1,000 | dropped |
| builders of 4 lanes and 1 worker | 98.73 and 98.69%, with a longer wait for the task: 550 and 688 µs at p99, against 318 and 339 | dropped |
| builders of 3 lanes and 2 workers | At scale 0.8, 81 and 74% against the old generator's 96 and 97%. We guess that three lanes were too few. | builders now have 6 cores, two of them from the spare ones |

We first blamed the allocator for giving memory back after each page. It made 12 such calls in 2 s.

What is left to gain is in the 600 µs for which one core works on a page alone. The cover could be made from state that is packed by server, and not spread over each shard's and route's own memory.

## The second round of work

From here on the machine was an Intel guest on which bare UDP held 3,000. Runs are of 2 to 4 s, in turn.

### One read in 4,000 was lost

One builder at 1,000 pages a second had 7 to 17% of its pages late, with calls of 10 ms and no packet dropped. We logged each slow call. All had responses of more than one packet.
A datagram that found its lane locked went to the lane's mail, and the next one overtook it. The rest of a response is dropped if it comes before its start. Mail is now taken first.

A hedge should have hidden that within a millisecond, but the timeouts stood at 4 to 7 ms. One stall raised them, and they fell by a 4,096th for each timeout that passed, which takes half a minute.
They now fall as soon as enough responses have been on time. Pages within 5 ms went from 83 to 93% in most runs to 99.8% or more.

### A page's time in its task

Nothing leaves while a task makes a page, so we tried three designs for that time.

| one builder at 1,000 | until the page has left, µs | within 2 ms | the worst service |
|---|---|---|---|
| before | 439 at half the rate | 99.41% | 98.08% |
| **1. mimalloc**, which asks for huge pages | 339 | 99.81% | 99.11% |
| **2. a cover that reads one cache line for each healthy server,** with one hash table and not two | 363, 317 | 99.83, 99.93% | 99.31, 99.63% |
| **3. the large calls are a round of their own, sent first** | 343, 333 | 99.93, 99.84% | 99.93, 99.83% |

The first is in the `oncue` command, and an application has to choose it for itself. We had earlier tried huge pages under the C library's allocator and seen nothing.
The third is the rig's use of the API, which its documents now advise. It is safe in an overload now that a page's rounds are refused together. The peers start their large calls first too.

The rig also drew each page on a polling core, for 180 µs, and a quarter of them only once they were due. A spare core now draws them. That thread at first ran on the workers' cores by mistake,
and the generator's lateness at p99.9 was 2 to 5 ms. Before we found that, we blamed the allocator's purging and the hypervisor.

### A page on a small cluster

On 8 servers at 1,600, up to 1 call in 600 was admitted and then sent back, where the SLO allows 1 in 10,000. We logged them: a predicted wait of 0.25 ms had become 1.

| four runs each | admitted, then refused, in 100,000 | within 2 ms, % |
|---|---|---|
| all of a server's calls go by one lane | 97, 64, 170, 48 | 99.79, 99.67, 99.40, 99.84 |
| **a further lane for every 18** | 2, 4, 19, 4 | 99.75, 99.43, 99.61, 99.71 |
| **and a core's pace is measured only while it has a queue** | 3, 1, 2, 7 | 99.81, 99.65, 99.81, 99.64 |
| lanes, and a budget for responses three times as large | 4, 14, 11, 21 | 99.92, 99.62, 99.78, 99.89 |

The last dropped packets at the builder's port, as twice the budget did in the simulator, so it is not shipped.
More lanes than the server has cost more sends and gain nothing: four servers at 2,500 kept 87 to 89% of pages whole, against 93 to 94%. So a server now says how many it has.
Starting each page on one of two lanes, at random, took that to 99% in two runs of three. Drawing from all the lanes left too many sessions cold.

What is late now is ranking calls, when several pages overlap. Their medians, in µs:

| | to its lane | for its grant | for the link | for its answer |
|---|---|---|---|---|
| cluster of 8 at 1,600: usual | 77 | 57 | 18 | 263 |
| late | 99 | 689 | 114 | 794 |
| one builder at 1,000: usual | 93 | 102 | 9 | 194 |
| late | 134 | 523 | 684 | 588 |

On the cluster such a call waits twice, for its grant and in the queue. We let its place in the queue go by its announcement. The worst service went from 99.1–99.6% to 99.5–99.8%, but the caches' calls
paid for it: ten times as many were sent back, which also breaks the SLO. It is in the history, as "Queue a granted request by its announcement", and is not shipped.

Both rigs are near what a queue allows. A page takes 0.24 ms of both cores of each server, which are 39% busy, and 0.3 ms of its builder's link, which is 33% busy. With random arrivals
four such pages are in hand about once in a thousand times.

### A server's profile

`steady` on a slice at 2,000, as shares of the server's cores:

| | % |
|---|---|
| `sendmsg`, with the shaper, the switch and the far end's receiving | 24 |
| the handlers' own work | 19 |
| `recvmmsg`, with the polls that find nothing | 15 |
| taking a datagram into the protocol: its session, its record, and forgetting the last | 7 |
| answering and packing | 6 |
| queueing and picking | 5 |
| finding the key, and copying its value | 4 |
| sealing and opening | 3 |

Bare UDP's whole transport is 26%. Much of our own part is a locked instruction that waits for the cache misses before it. We tried these, and the runs differed by more than any of them gained.

| design | transport, as a share of the cores | |
|---|---|---|
| answers are held and sent in a row, so that the kernel's code stays warm | 0.544, 0.568 against 0.525, 0.550 | It also stops charging a service for its sends, so a cache took its neighbours' share in an overload. |
| each core sends on a socket of its own | 0.564, 0.576 against the same | no gain |
| queues and lanes are shared after 200 and 250 µs, not 50 and 100 | 0.508, 0.508 against 0.527, 0.596 | On the cluster of 8, sharing later sent more calls back. |
| the system calls are made directly | too small to time | It went round the fault tests' false wall clock, and is gone again. |

## The third round

### Ranking calls waited behind other pages' small calls

We logged each step of every late call in the simulator. Most had not even been announced until 0.7 to 1.5 ms after their page began. Three calls in five are held for their builder's port, in one line,
so a page's ranking calls stood behind the cache calls of the pages before it, and they have two round trips to make. A request that is larger than its response is now never held.
`peak` on 1,000 simulated servers had missed the SLO, with 99.89% for its worst service. It holds for three seeds of three, with 99.94 to 99.96%.

### Huge pages

The cluster's slowest calls took 17 to 22 ms with no core missing. The allocator took two to five new huge pages a second, and on a virtual machine the first touch of one can take 27 ms.

| in turn | with huge pages | without |
|---|---|---|
| `peak`, cluster of 8 at 1,600: the slowest outcome, ms | 17.7, 22.2 | 7.1, 6.1 |
| `steady`, slice at 1,900: writes within 10 ms, % | 97.9, 98.5, 99.8 | 100, 100, 100 |
| the same: the SLO held | in none of three | in two |
| one builder: the slowest outcome, ms | 9.8, 16.7 | 6.7, 8.8 |

So our first design for a page's time in its task had a price that we had not seen. A process now keeps the huge pages that it has when it is ready, and takes no more. The peers' nodes do the same.

### The direct path stays

| two runs each, in turn | sockets | direct |
|---|---|---|
| `peak`, cluster of 8 at 1,600: calls within 2 ms, % | 99.64, 98.78 | 99.44, 99.72 |
| `steady`, slice at 2,300 | 94.6, 86.1 | 99.87, 99.96 |

It does nothing for pages on a small cluster, where calls share sends. For a full-size server, whose calls do not, it is the difference between holding 2,300 and shedding.

### What gained nothing

On the cluster of 8, answers that wait up to 500 µs, a further lane for every 12 calls, and half as much room again for responses were each within the noise of three runs.
With one seed the late calls fall in the same tenths of a second whatever is changed, which is what overlapping pages would do.

We did not shrink the headers. A small call has about 130 bytes of ours, and at 3,000 pages a second those are a tenth of the incoming link. But the cores are full at 2,300, so nothing would show.
