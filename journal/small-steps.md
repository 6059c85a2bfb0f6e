# Small steps in a call's cost, timed within one run

## The problem

With three copies a server's cores are about 90% busy at the target, where we want 80, and a builder keeps 98.4 to 99.5% of its calls in time, where we want 99.7. Both had become worse since `0d5881fc`. **Neither aim is met.** This page has what was found, what each change gains, and what stands in the way.

## The method

Two runs on a shared guest differ by 5% of their CPU, and no change here gains as much. So a trial build switches between its variants every 50 ms, and each core adds up its time, calls and latencies by variant. Half a minute then resolves 0.3% of the CPU and 5 µs of the median. It does not resolve the share of late calls, which a few pile-ups and stalls decide.

The commits from "Trial: switch variants of a core's loop within one run" to "Trial: a script that times a builder's variants" have the switches. Figures are of `peak` with three copies and a fifth of the keys, on a 32-vCPU AMD Zen 5 guest that other work shared. It is quicker than the guests of the published results: its server is 67% busy at 1,900 pages a second.

## A server

This is a profile in bundles at 2,000, with the cores 79% busy. The profiler itself adds a few points.

| | points of 16 cores | could it go? |
|---|---|---|
| the kernel's sends | 27.5 | Four fifths is the shaper, the switch, the far end and the guest's own hook. |
| the workload's work | 20.6 | No. |
| receiving, the loop and its scans, and the profiler | about 10 | A little. |
| taking datagrams in | 5.3 | |
| the store's engines and links | 4.2 | That is 150 µs for each write that it leads or follows. |
| look-ups, and the copy of the value | 3.6 | |
| answers, grants and packing | 2.8 | |
| the rest of the handlers | 2.5 | |
| the cipher | 2.3 | No. |

Outside the polling loop and the cipher, no line of ours has 0.3 points. On `steady` at 1,400, `78e0a44b` took 2 to 4 points more than `0d5881fc` in two pairs of runs. But the same number of sends took the kernel 3 to 4% longer in those runs, so most of that may be the machine's. In the profiles the store's own functions had grown by 0.4 points, and the protocol's and the scheduler's by about as much as others had shrunk. So no one cause of the server's regression was found.

| tried | the server's CPU, % of itself | kept |
|---|---|---|
| No look at the other lanes after a long handler | −0.6 | No. A request would wait for its own core. |
| An idle core scans every 100 µs, and not 20 | −0.8 | No. Takeovers would come later. |
| A lane is taken over after twice as long | −0.3, with a sixth of the takeovers | no |
| An idle core pauses for 3 µs between polls | −0.2 | no |
| A core sends on its own socket | +0.7 | no |
| A turn's reads are not prefetched together | +1.1 | They still are. |
| Fetching 4 or 20 lines of a value, and not 10 | +0.2, +0.2 | no |
| Fetching the place of a large request's next piece | −0.4 | no |
| One unit of code for each of the six crates on a call's path | The transport over the kernel's sends was 1.98 to 2.05, against 2.01 to 2.20, in separate runs. | No. The build took 7.8 minutes, against 3.3. |

The error is 0.3 to 0.4 in each row but the last. Fat link-time optimisation took 11 minutes to build, where the usual build took under 4, and steal spoilt its one timing.

## A builder

A page's task takes 246 µs before its last call is at a lane: 57 for the ranking calls, 26 to add the reads, 52 to complete them, 15 to start writes, 49 to choose replicas and 47 to hand them over.

| change | gain by itself |
|---|---|
| **A read stays within the one line of its shard's place that is prefetched.** A new field had pushed the end of an address into the next line, and each read copied that address. | 17 and 21 µs of the median, in two runs with 2 to 3% of steal |
| **A page is handed over one lane after another.** Each lane's piece used to be whole only near the end. | 16 and 21 µs, in the same runs |
| **A first write to a server copies a thirty-second of the gates,** and not all. | In the profile it was 24 µs of the mean page in a builder's first seconds. Not timed. |
| **What a call reads of its origin is fetched with its session.** | 2.9% of the CPU of a slice's callers, and nothing on the builder |
| **A call to a shard that may move** makes one allocation less, and its page does not search all earlier calls for its reviewer. | Not timed. No rig makes such calls. |

### Why its late calls are late

We traced every send and receive. Nearly all late calls are in pile-ups of six pages or more. In those the builder gets through 3.3 pages a millisecond, with its outgoing link 90% full, and makes 750 sends a millisecond. That is about [the most that one shaper takes](datapath.md#the-shaper-is-the-next-limit). A page has 224 sends with three copies, so the shaper is as much of a limit as the link.

Whichever core runs the shaper's queue also delivers all that it takes out, and only afterwards. Such a send lasts 270 to 300 µs for a lone page, and up to 700 in a pile-up. It also reorders datagrams, and the probes of the path's MTU that this draws are 1 to 2% of the sends.

So we paced the host's sends, in a preloaded library.

| | CPU, % | p50, µs | p90 | p99 |
|---|---|---|---|---|
| as it is | 28.5 | 676 | 1,049 | 1,585 |
| a send every 1.2 µs at most | 32.3 | 671 | 1,049 | 1,552 |
| every 1.5 µs | 34.9 | 608 | 1,010 | 1,628 |
| eight sends at once at most | 29.0 | 671 | 1,036 | 1,556 |
| six | 32.5 | 684 | 1,084 | 1,689 |
| four | 43.7 | 685 | 1,235 | 2,118 |

The right gap spares a lone page 70 µs, but gains nothing in the tail, and would be another on each machine. None is kept.

| also tried | result |
|---|---|
| Idle cores make no sends for other lanes | 4.6% less CPU in two runs. The p90 was 27 µs better in one and 30 worse in the other. On an older guest with 1.2% of steal it saved 4% too, and 64 µs of the p90. It [once gained](where-calls-miss.md#after-f7a83ed5), and hosts without one shaper were not tried, so it stays. **It is the first thing to try again.** |
| 24 sends in a visit, and not 8 | 4% less CPU, and the same quantiles. Not kept: the simulator shares that rule, and was not run with it. |
| Large requests join half as long a queue for the link | The p90 was 37 µs better in one run and 15 worse in the other. |
| Pages' tasks prefer three cores | 7 µs of the median, which is within the noise |
| No probe of the MTU until a call is overdue | 0.8% of the sends. Small paths would be found later. |
| Prefetching a session as its answer comes, a route's reports, or all of a piece | nothing |

These long runs also showed that [one burst of losses makes an idle builder shed pages for seconds](bugs/a-burst-of-losses-sheds-pages-for-seconds.md).

## What stands in the way

- **A server's sends and its workload are three fifths of its CPU.** Ten points would be half of all our own code, and no piece of that but the engines is worth over one. Only [the build with a profile](profile-build.md) and [the direct path](datapath.md) reach across all of it.
- **A slice's callers fill first.** Without bundles they were 78% busy at 1,400 pages a second, when the server was 68%. So that slice at 2,000 measures its callers as much as its server. Each of their calls meets one of 2,000 origins, none of which is in the cache.
- **A builder's tail needs fewer sends,** and a page's 164 for its reads are within three of the least for three copies on a ring.

## Wrong guesses

- **That translating addresses of code was the cost.** The samples lie on 540 pages, which this processor's buffer holds. We did not try huge pages for code on an older one.
- **That the engines were the server's regression.** They ran on the polling cores in `0d5881fc` too.
- **That the one shared copy of a hot value costs much.** A fetch now always copies its value once. It used to do so only to keep it, but then again for each read of a page. All that ends a fetch is 0.2 points of a slice's callers.
