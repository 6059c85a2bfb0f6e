# Results of older commits

[The results](../docs/results.md) have the current figures.

## `a4efefe0`

Commits `5593d6e` and `a4efefe0` ran in turn, with the defaults, for 2 to 4 s a run, on a 32-vCPU AMD EPYC guest where bare UDP held 2,100 pages a second.
Such guests do not hold 2,400, and the targets were set on ones that hold 3,000. In the first run of each row the hypervisor took up to 3% of the time.

    sudo target/release/oncue bench workloads/peak.toml --on cluster --servers 8 --scale 0.8 --seconds 4

| calls within 2 ms, % | pages a second | `5593d6e` | `a4efefe0` | the whole SLO |
|---|---|---|---|---|
| `peak`, cluster of 8 | 1,600 | 98.29, 97.42, 98.15 | 99.46, 99.68, 99.88 | **missed** |
| `peak-thirds`, cluster of 8 | 2,000 | 99.28, 99.70, 99.59 | 99.87, 99.97, 99.97 | held in two runs |
| `peak`, one builder | 1,000 | 96.04, 97.37, 97.23 | 98.53, 99.01, 99.05 | **missed**; bare UDP kept 98.24, 99.34, 98.98 |
| `steady`, slice | 1,200 | 99.10, 99.88, 99.90 | 99.90, 99.98, 99.99 | held in two runs |
| `steady`, slice | 1,500 | 88.61, 99.70, 99.88 | 99.73, 99.96, 99.97 | held in two runs |
| `steady`, slice, each core losing a tenth of its time | 1,000 | 94.72, 98.55, 98.37 | 99.81, 99.76, 99.16 | missed |
| `peak`, slice | 2,000 | 63.1, 67.4, 72.6 | **48.0, 44.1, 53.5** | **missed** |
| `swamped`, slice | 2,000 | 33.3, 34.3, 37.6 | 28.5, 33.3, 40.3 | far past capacity |

**Past capacity this version is worse in two ways.** On `peak` at 2,000 it refuses 2 to 14% of calls where the older one refused 20 to 32%, but fewer are in time.
The load generator is 99% busy there, so part of that wait may be the rig's. On `swamped`, 0.45, 0.19 and 0.09% of calls time out, against 0.08, 0.06 and 0.04%.

| | `5593d6e` | `a4efefe0` | target |
|---|---|---|---|
| the builder's median call, µs | 1,071, 1,095, 1,047 | 891, 811, 839 | half: **missed** |
| the cluster's median write, µs | 2,991, 3,343, 2,975 | 2,175, 1,711, 1,623 | half: **missed** |
| a server's CPU on `steady` at 1,200, over bare UDP's | 1.93, 1.88, 1.79 | 1.70, 1.64, 1.66 | 1.3: **missed** |

On `narrow`, with four servers at 400 pages a second and a limit of 15 ms, oncue kept 99.96, 100 and 100% of calls in time, and hand-batched gRPC 96.6, 96.2 and 97.9%.
gRPC is cheaper there. Its transport took 3% of the servers' cores and 0.5% of the builders', and ours took 5 to 8% and 1.3 to 1.8%.

[The journal](where-calls-miss.md) says which calls miss, and what a guest that loses more of its time does. The sections below are of older commits.

## Against `2b30903`

Commit `c3a4b8a` and `2b30903` in turn, in runs of 5 s, on an AMD EPYC guest where bare UDP holds 2,000 and not 3,000. The old version's pages skipped the public API and tokio.

| | `2b30903` | `c3a4b8a` |
|---|---|---|
| `steady` at 1,200, slice: calls in time | 99.99, 99.99, 100% | 99.99, 100, 99.99% |
| the same: the transport's share of the cores | 0.45, 0.45, 0.48 | 0.44, 0.48, 0.52 |
| `swamped` at 3,000: pages' worth in time | 147, 339, 433 | 720, 774, 722 |
| the same: timeouts | 65, 43, 39% | 0.02, 0.03, 0.00% |
| `peak` at 1,200, cluster of 8: calls in time | 99.62, 99.84, 99.37% | 99.82, 99.86, 99.78% |
| the same: the median call, µs | 399, 397, 433 | **603, 611, 591** |
| `steady` at 4,500, cluster of 4, 10 ms: whole pages a second | 1,440, 864, 1,390 | 2,124, 1,922, 1,917 |

Three searches for the capacity of `steady` on that slice gave 1,646, 1,719 and 1,542, which agree within 11%. gRPC's gave 0, 72 and 0, so there is no ratio.

## Against the version before cutoffs and pages

Commit `ead481c` against `2b30903`, in turn, in runs of 5 s on a noisy AMD EPYC guest where bare UDP held 2,000 in only half of its runs. So every slice here is past capacity.
The old version's load skipped the public API and tokio, which makes its calls about 200 µs quicker.

| | `2b30903` | `ead481c` |
|---|---|---|
| `swamped` at 1,000, slice: calls in time | 69, 54, 91% | 59, 79, 70% |
| `swamped` at 3,000: pages' worth in time | 0, 65, 68 | 504, 708, 641 |
| the same: timeouts | 65, 63, 76% | 0.13, 0.11, 0.08% |
| `steady` at 2,000, slice: calls in time | 36, 33, 66% | 62, 74, 68% |
| `steady` at 4,500, cluster of 4, 10 ms: whole pages a second | 765, 887, 1,256 | 1,490, 1,589, 1,764 |
| `peak` at 1,200, cluster of 8: calls in time | 98.93, 99.08, 99.65% | 95.86, 99.65, 99.33% |

Commit `26e917e` against `c8fc864`, on such a guest. The old one takes the direct path and the new one sockets, which cost 30 to 75% more transport here. The first pair met a noisy host.

| | `c8fc864` | `26e917e` |
|---|---|---|
| `steady` at 1,200, slice: calls in time | 99.92, 100, 100% | 99.51, 100, 100% |
| `swamped` at 3,000: pages' worth in time | 572, 1,229, 1,224 | **466, 770, 766** |
| `steady` at 4,500, cluster of 4, 10 ms: whole pages a second | 513, 585, 634 | 1,688, 1,912, 1,886 |
| `peak` at 1,200, cluster of 8: calls in time | 99.47, 99.63, 99.88% | 98.10, 99.61, 99.47% |

In those runs, our server's CPU on `cache-only` at 1,200 was 0.97, 0.89 and 0.97 of memcached's, where the target is 0.7. On `narrow` at 400 our pages' p99 was 15.7, 14.7 and 15.0 ms, and batched gRPC lost over 1% of its pages.

## One machine, earlier

![Latency against load on peak, for three searches of oncue and one of gRPC](../docs/capacity.svg)

All of commit `f9b2bb2`, on 32-vCPU guests that other tenants share. Capacity is in pages a second a server, from three searches made in turn with what they are compared to:

    sudo target/release/oncue bench workloads/peak.toml --on slice --find-capacity --seconds 5 [--system grpc] [--attached]

At that commit, pinned hosts took [the direct path](../docs/datapath.md) by default. To repeat oncue's runs now, add `--datapath direct`.

**A search is noisy.** It is a bisection, so one slow flush or one hot key at a low rate caps its result. And on a slice
[no transport can hold `peak` or `cache-only` reliably at 2,000](outgoing-link.md#no-transport-can-do-much-better-on-a-slice).

### Against the baseline

On an Intel Xeon with Linux 7.3, `peak` reached 2,181, 1,164 and 2,378, in turn with 1,682, 420 and 1,091 for `baseline`. Transport cost 11 to 13 µs a call
for both, at those different rates. So the direct path about pays for encryption, and the gain is in riding out bursts and [stalls](storms.md).

### Against peers

On the same guest. The peers neither encrypt nor replicate, and [the rig limits memcached](peers.md) before its own cores do.

| | oncue | peer | ratios | target |
|---|---|---|---|---|
| `peak`, gRPC | 1,756, 1,957, 1,957 | 595, 500, 430 | 3.0, 3.9, 4.6 | 4: **missed** |
| `hot-cpu`, gRPC | 291, 522, 522 | 210, 131, 155 | 1.4, 4.0, 3.4 | 1.5 |
| `cache-only`, memcached | 582, 1,915, 2,181 | 1,682, 1,576, 1,682 | 0.3, 1.2, 1.3 | 1.5: **missed** |

gRPC is as noisy as we are. In a later search, the one in the chart above, it reached 738 on `peak`.

### Attached, against linked in

| on the same guest | attached | linked in, in turn |
|---|---|---|
| `peak` | 331, 1,384, 2,134 | 2,044, 479, 1,874 |
| `hot-cpu` | 489, 500, 500 | 545, 545, 557 |

The `peak` row is too noisy to compare. The search that gave 1,164 above was capped by slow writes in one run. We did not look into the other low ones.

### At the target rates

On the same Intel guest, three runs of 20 s each.

| | calls within 2 ms | whole SLO | |
|---|---|---|---|
| `peak` at 2,000, slice | 99.784, 99.807, 99.986% | **held in one run of three** | CPU 67, 65, 68%; link 62% |
| `hot-cpu` at 500, slice | 99.998% or more | held | 73% of the cores in handlers |
| `peak` at 1,200, cluster of 8 | 99.71, 99.87, 99.83% | **missed** | [bursts of pages are the limit](page-latency.md) |
| `faults` at 1,200, cluster of 8 | 99.77, 99.77, 99.79% | | the target is 99.5% |

### On a slower guest

An AMD EPYC with Linux 6.18, where a call's transport costs about 19 µs, much of it in the shaper's lock. `baseline` does not encrypt.

| | `peak` | `hot-cpu` |
|---|---|---|
| `baseline` | 1,414, 1,189, 1,269 | 234, 439, 430 |
| now, in turn with those | 1,542, 1,756, 1,682 | 449, 411, 489 |
| `baseline`, while the hypervisor took 1 to 3% of the cores | 0 | 0 |
| now, next | 61 | 469 |

[The journal](ranking.md#does-the-idea-pay) compares the grant policies, fixed cores and hedging, on an earlier commit.

### `colocated`

These are of slightly earlier commits. **Simulated** on 100 servers it holds the SLO at 1,600, and misses at 2,000, with 99.88% for the worst service; CPU and links are then each near 65%.
On a real cluster of 8, on the AMD guest, it held at no rate that we tried: 99.7 and 99.9% at 300, and 98.6 and 98.0% at 1,200. We put that down to size. A page takes a millisecond
of CPU to build and check, and each of those servers has two cores, on which it also serves.
