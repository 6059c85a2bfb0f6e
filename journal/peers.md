# Making the peers fast

**Problem.** A comparison is worth only as much as the peer's tuning. And on one machine, a slow client looks just like a slow server.
All runs are of two seconds, on a slice of a 32-vCPU guest with no steal. The settings that lost can be chosen in commit `6a9f499`.

## gRPC

`peak` at 150,000 calls a second, which is about its limit. Two rounds, in turn.

| setting | transport µs a call | p99.9, ms | within 2 ms |
|---|---|---|---|
| six processes of 16 workers each, on all cores: tokio's default | 58, 62 | 7.7, 5.4 | 93.8%, 94.8% |
| **cores divided among the services** | 57, 55 | 1.9, 2.4 | 99.92%, 99.85% |
| the same, with idle-priority spinners to keep the cores awake | 56, 58 | 6.1, 4.2 | 98.3%, 98.8% |
| the same, with a pinned runtime and a listener for each core | 55, 54 | 11.9, 3.2 | 96.2%, 99.84% |
| the same, with the handlers' work in `spawn_blocking` | 60, 63 | 3.5, 1.6 | 99.61%, 99.97% |

We divide the cores. That takes knowing the workload, which favours gRPC. `spawn_blocking` was no different beyond the noise, and costs more.
The spinners were meant to spare a peer the slow waking of a virtual core. They made its tail worse.

**Is 50 µs a call a bug of ours?** We profiled the server's cores at that rate with `perf record -a -g`:

| | µs a call |
|---|---|
| `writev`, with TCP, the shaper, the bridge and the far end's receiving | 18.0 |
| futexes, nearly all waking a worker | 3.7 |
| `recvfrom`, `epoll_wait` and the rest of the kernel | 5.0 |
| `h2` | 7.8 |
| `http`, `bytes`, `tonic`, `hyper` and `tower` | 5.5 |
| tokio | 3.4 |
| copying and `malloc` | 3.8 |
| the handlers' work | 4.9 |
| all else | 4.4 |

It is flat, and all of it is the stack's own. The largest function is the kernel's waking of threads, at 5 µs; in user space none but the handlers' clock passes 2. The builders
were 30% busy, so they were not the limit. With 12,000 connections each is used about a dozen times a second, so we expect that nothing is batched and every one is cold in the cache.
gRPC held the SLO at 60,000 calls a second, and had 97.5% within 2 ms at 210,000.

### A split for each workload

The choice above was made on `peak`, and `hot-cpu` only inherited it. So we measured it there too, at 200 pages a second, one run each:

| `hot-cpu` | within 2 ms | worst service |
|---|---|---|
| **cores divided, by each service's work** | 99.5% | 99.0% |
| all processes on all cores | 97.0% | 93.8% |
| the caches divided, and the four compute services sharing 12 cores | 98.7% | 96.2% |

Dividing still wins. But making all cores equally busy gave `spam-filter` one core, and one core with long calls has a long queue at a load that five would not notice.
So a queueing model now gives each next core to the service that would miss the SLO first. At 165 pages a second, in two rounds on a noisy machine:

| cores of the six services | within 2 ms | p99.9 of `spam-filter`, ms |
|---|---|---|
| 3, 2, 5, 3, 2, 1: equally busy | 99.0%, 99.85% | 6.3, 3.8 |
| 2, 2, 4, 3, 3, 2: the model alone | 91.0%, 92.5% | 3.2, 6.2 |
| **3, 2, 4, 3, 2, 2: the model, with no service over 60% busy** | 99.79%, 80.1% | 1.9, and a stall that hit every service |

The model alone was our wrong guess: it left `profiles` three quarters busy on two cores, which failed both times. On `steady` the split stays as it was, at 4, 4, 3, 2, 2, 1.
Moving a core from `graph` to `ads-rank` made no difference there: 99.70% against 99.77% at 440 pages a second, and a second round was spoiled for both.
These runs are too few to show a higher capacity. They show only that the smallest service no longer misses first.

### Batches

A user with pages would not make 300 RPCs. `grpc-batched` makes one for each server and service. Its server gives a batch a task for each core, and each task takes the next call that is left,
so that they end together even if a worker wakes late. The first run, of `narrow` on four servers at 400 pages a second, for 3 s:

| | page's median, ms | p99, ms | servers busy |
|---|---|---|---|
| batched gRPC | 3.2 | 9.0 | 37% |
| oncue, with a call for each | 5.4 | none: 4.7% of pages were late or had a hole | 48% |

## memcached

`cache-only`. It costs 14 to 15 µs a call: 9 in `sendmsg`, 3 in reading and `epoll`, and 2 in memcached itself.

| calls a second | setting | within 2 ms | server busy | builders busy |
|---|---|---|---|---|
| 405,000 | **as shipped** | 99.99% | 39% | 54% |
| 540,000 | **as shipped** | 95.4%, 98.4%, 98.7% | 47 to 50% | 69% |
| | each worker pinned to a core | 98.0%, 98.7%, 98.1% | 48 to 50% | 66 to 71% |
| 648,000 | **as shipped** | 96.8%, 0% | 58, 63% | 88, 86% |
| | each worker pinned to a core | 98.3%, 98.9% | 55, 61% | 85, 86% |
| | with spinners | 94.2%, 13.6% | 64, 66% | 90, 89% |

Pinning may help once it has already missed, but not where it starts to, so it is left as its users run it.

**Its limit here is the rig's.** It misses with half of its cores idle. A builder spends 19 µs on a call, because on a veth it also runs the server's
receiving, and wakes its worker. And [the shaper](datapath.md#the-shaper-is-the-next-limit) is serial: with the server's deleted, for diagnosis only, one run at 540,000 had
99.99% within 2 ms, against 99.83% just before it. oncue has the same shaper. We gave a peer's builders every core that was left, and a search says so
when they are over 85% busy at its bound. A separate machine for the builders is the real fix.
