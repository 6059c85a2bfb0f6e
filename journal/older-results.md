# Results of older commits

[The results](../docs/results.md) have the current figures.

## `787bac6c`, and the first builds of 0.2.0

Unless marked, figures are of `787bac6c` with the defaults, on 32-vCPU AMD EPYC guests. Each is of three runs of 1.5 to 3 s, with new seeds, in turn with what it is compared to.
No answer was wrong. The targets were set on faster machines, where bare UDP holds 3,000 pages a second.

### At the target

    sudo target/release/oncue bench workloads/peak.toml --on builder --copies 16 --seconds 5
    sudo target/release/oncue bench workloads/peak.toml --on slice --bundles cover --copies 16 --seconds 5

These are of 0.2.0, built without a profile, at 2,000 pages a second for each server. The rigs [pay for the copies](../docs/benchmarking.md), and the hypervisor took under 1% of the time. Bare UDP kept at least 99.3% of its calls in time.

| one builder, with so many copies | 3 | 6 | 8 | 16 |
|---|---|---|---|---|
| the worst service's calls within 2 ms, % | 98.19, 99.19, 99.31 | 99.69, 99.92, 99.96 | 99.88, 99.94, 99.96 | 99.93, 99.99, 100 |
| runs that held the SLO | 0 | 2 | 2 | 3 |
| its busy cores, % | 41, 39, 37 | 36, 33, 31 | 31, 29, 29 | 26, 23, 22 |
| calls a send | 1.37 | 1.65 | 1.88 | 2.63 |

The next table is of `2d688e34`, on a guest that was chosen for being quiet: the hypervisor took at most 0.2% of the time. Bare UDP held 2,000 pages a second there, and not 3,000. One builder, run in turn with the server, held the SLO in all five runs.

| one server, with 16 copies and 18.2 GiB | five runs | needed |
|---|---|---|
| all calls within 2 ms, % | 99.85, 99.83, 99.79, 99.86, 99.92 | 99.9: **missed** |
| the worst service's | 99.98, 99.81, 99.84, 99.87, 100 | 99.9: **missed** |
| whole pages, % | 96.6, 88.5, 87.9, 88.5, 99.9 | 99: **missed** |
| writes within 10 ms, % | 99.80, 100, 99.93, 99.78, 100 | 99.9: **missed** in two |
| median write, ms | 2.2, 2.0, 1.8, 1.7, 1.7 | |
| its busy cores, % | 71.4, 73.8, 70.4, 70.0, 70.6 | a median of 72 |
| runs that held the SLO | the last | four: **missed** |

Writes count among all calls, so three in five must end within 2 ms. Between 40 and 68% did, with the three voters' logs on one virtual disk. That share falls quickly when the hypervisor takes more time. Three runs also had a few thousand late calls, probably from one stop of the whole guest. With a tenth of the keys, two runs of four held the SLO. [The journal](near-the-target.md) has every run.

**The simulated fleet of 1,000** misses too, by its writes. With 16 copies, and the costs of a quiet slice that had a tenth of the keys, one run of 50 ms kept 99.897% of all calls within 2 ms. Its worst service kept 99.96%, every page was whole, and the median write took 1.9 ms. [The journal](writes-without-a-probe.md) has the method.

This table, of an earlier commit with slower writes, helps to choose a number of copies. It gives the highest rate tried at which one server's reads and compute calls kept 99.9% within 2 ms. Each is one run on the disk, with a tenth of the keys, and none held the whole SLO. The memory is that of all the keys, for 1 GB of values in each copy.

| copies | 3 | 6 | 8 | 16 |
|---|---|---|---|---|
| pages a second | 1,800 | 2,000 | 2,200 | 2,200 |
| its busy cores, % | 76 to 78 | 81 to 83 | 82 to 86 | 75 to 78 |
| memory, GiB | 3.5 | 6.8 | 9.1 | 17.9 |

### Whole pages

    sudo target/release/oncue bench workloads/peak.toml --on cluster --servers 8 --scale 0.8 --seconds 3
    sudo target/release/oncue bench workloads/peak.toml --on builder --seconds 3

Cells are the calls answered within 2 ms, in %. The hypervisor took at most 0.3% of the time.

| | pages a second | first version, `1dfeb4e` | last release, `67ca83f` | now | the whole SLO |
|---|---|---|---|---|---|
| cluster of 8 | 600 | | | 99.99, 99.99, 99.99 | held |
| | 1,000 | | | 99.98, 99.91, 99.99 | held in two runs |
| | 1,600 | 94.96, 98.16, 98.14 | 97.64, 98.50, 99.20 | 99.65, 99.90, 99.85 | **missed** |
| the same on `peak-thirds` | 2,000 | 99.06, 99.87, 99.78 | 99.18, 99.78, 99.83 | 99.95, 99.99, 99.99 | held |
| | 3,000 | 75.4, 82.6, 87.5 | 64.0, 70.4, 81.6 | 99.23, 99.38, 99.85 | **missed** |
| one builder | 1,000 | | 90.4, 92.0, 92.4 | 99.81, 99.64, 99.66 | **missed** |
| the same with `--tokio-pages` | 1,000 | | as above | 99.57, 99.38, 99.57 | **missed** |

At 1,400 pages a second, two runs of `69991343` on the cluster kept 99.89 and 99.94% of calls in time, and 85 and 88% of writes within 2 ms. Both **missed** the SLO, since the worst service kept 99.56 and 99.86%.

On the cluster at 1,600, batched gRPC kept 47.8, 55.1 and 54.3% of calls in time. It had 88 to 90% of pages whole within 5 ms, and oncue at least 99.8%.
As one builder at 1,000, bare UDP kept 99.41, 99.25 and 98.95%.

The rigs differ between commits, so some of the gain is theirs. The first version does not encrypt, has no `Page`, and has no rig for one builder.
The last release runs pages on tokio, and its played servers take the slower path for reads. Today's pages run on their host's executor, and make large requests lazily.

### One server

    sudo target/release/oncue bench workloads/steady.toml --on slice --scale 0.6 --seconds 2

| | `1dfeb4e` | `67ca83f` | now | target |
|---|---|---|---|---|
| `steady` at 1,200: % in time | 99.98, 99.99, 100 | 99.90, 99.89, 99.91 | 100, 100, 99.99 | the SLO: held in two runs |
| its busy cores, %; bare UDP has 38, 38, 37 | 62, 58, 54 | 68, 68, 65 | 64, 63, 67 | 1.3 times bare UDP: **missed** |
| `hot-cpu`: % in time | 96.4, 97.5, 98.9 | 94.5, 95.8, 96.1 | 95.6, 96.3, 96.8 | 99.9: **missed** |
| `peak` at 2,000: % in time | 0, 0, 16 | 79, 76, 82 | 65, 73, 73 | 99.9: **missed** |
| `contended`: the worst neighbour's % in time | | 99.74, 99.82, 99.86 | 99.83, 99.81, 99.71 | 99.9: **missed** |
| the flooding service's | | 26, 28, 32 | 53, 51, 55 | 60: **missed** |

**On `peak`, fewer calls are in time than in the last release**, though at most 5% are refused, against 13 to 18%. The server and the generator are full.
The first version leads on `hot-cpu`.

On [the direct path](../docs/datapath.md), the CPU is 1.29, 1.33 and 1.33 times bare UDP's, which **misses** the target of 1.1.

These runs are in an earlier plot of `steady`. Bare UDP has a similar load, and is held only to the SLO's first point.

| | pages a second | % in time | runs that held |
|---|---|---|---|
| oncue | 900 | 100, 99.99, 99.96 | 3 |
| | 1,200 | 99.99, 99.89, 99.97 | 2 |
| | 1,500 | 99.95, 99.95, 99.77 | 1 |
| | 1,785, the target | 96.2, 96.2, 89.5 | **0** |
| gRPC | 300 | 99.76, 99.97, 99.99 | 1 |
| | 600 | 85, 75, 86 | 0 |
| bare UDP | 2,100 | 100, 100, 100 | 3 |
| | 2,400 | 100, 28, 100 | 2 |

### Writes and faults

    sudo target/release/oncue bench workloads/faults.toml --on cluster --servers 8 --scale 0.25 --seconds 12

| | `1dfeb4e` | `67ca83f` | now | target |
|---|---|---|---|---|
| `faults`: % in time | 99.70, 99.69, 99.92 | 99.69, 99.65, 99.71 | 99.91, 99.91, 99.92 | 99 |
| its longest gap in writes, ms | 118, 116, 115 | 118, 119, 117 | 44, 55, 63 | 30: **missed** |
| a lone write to three servers on loopback, median in µs | | 1,229, 1,262, 1,159 | 947, 899, 885 | 1.5 times the floor: **missed** |

That floor, of one flush and two round trips, was 341, 324 and 362 µs. The figures in this table were measured with one flush on two disks. A write now waits for [one on all three, or two on two](../docs/store.md#one-flush).

With quicker elections, two runs of `faults` for 20 s stopped a shard's writes for 29 to 39 ms at each failure, and once for 62. While an emptied server was refilled on the same disk, the longest gaps were 155 and 247 ms. The targets of 30 and 200 ms are **missed**.

A second flush for every write and the other fixes since `0be6ce6b` cost this much. Each workload ran with `--on cluster --servers 8 --scale 0.5 --seconds 3`, on the two commits in turn, on a 32-vCPU guest whose hypervisor took up to 5.5% of the time.

| | `0be6ce6b` | `f7a69af0` |
|---|---|---|
| `peak`: median call, µs | 571, 579, 579 | 575, 567, 591 |
| its median write, µs | 2,063, 2,303, 2,207 | 3,855, 2,943, 4,191 |
| % of its calls within 2 ms | 99.73, 99.63, 99.73: **missed** | 99.42, 99.77, 99.68: **missed** |
| `writes`: median write, µs | 4,479, 5,023, 4,703 | 7,519, 9,407, 8,319 |
| % of those saved within 10 ms | 98.26, 97.18, 95.34: **missed** | 78.57, 57.63, 69.49: **missed** |

**A flood can leave less than the promised 80% of the best rate of writes.** In one run through the gateways, 256 connections saved 127,000 writes a second, and fewer saved 176,000. Two runs of slightly earlier commits kept that promise.

### Against peers

[The peers](../lab/peers/README.md) do not encrypt, and only etcd replicates.

| | oncue | peer | our commit |
|---|---|---|---|
| thousands of writes a second from 2,048 writers, on three servers of 8 CPUs; etcd | 217, 216, with **5% failing**; half the writers save 182, 172 | 43, 42, with none | `a4030483` |
| % of the server's cores on `cache-only` at 1,200; memcached | 41, 42, 36 | 47, 47, 45 | `94124d1f` |
| gets of 300 keys a second; twemproxy | 5,929, 5,161, 5,926 | 4,132, 3,739, 4,087 | `a8e15723` |
| single gets a second from 1 client, then from 64; twemproxy | **2,916, 2,904**; 73,322, 74,871 | 5,979, 5,339; 51,633, 53,202 | 0.2.0 |
| µs of CPU in the gateway for each of those | **216, 213; 57, 55** | 68, 75; 20, 19 | 0.2.0 |

`a8e15723` ran on a noisy machine. The targets of 0.7 of memcached's CPU and twice twemproxy's rate are **missed**, as is twemproxy's CPU for single keys.

#### Four leaves

    cargo run --release --manifest-path interop/Cargo.toml --bin narrow -- gathered --open-pages 4

One builder calls four leaves. Each figure is of one run of 3 s, during the work on 0.2.0. The CPU is that of both ends for one page, without handlers.

| | single calls | [a batched method](../docs/batches.md) | tonic, batched by hand |
|---|---|---|---|
| at 110 pages a second: median and p99, ms | 3.1, 7.4 | 5.1, 14.1 | 5.2, 14.1 |
| with four pages open: pages a second | 494 | **519** | 542 |
| their p99, ms | 9.9 | **12.8** | 9.7 |
| their CPU, ms | 4.0 | **2.1** | 1.8 |

The target of hand-batched tonic's rate, CPU and p99 is **missed**.

#### One stream

    cargo run --release --manifest-path interop/Cargo.toml --bin streams

These are two runs of one [stream](../docs/streams.md) between two processes of one machine, during the work on 0.2.0.

| | tonic on HTTP/2 | tonic on oncue |
|---|---|---|
| a download in messages of 1 MiB, MB/s | 954, 894 | 946, 872 |
| such an upload | 1,088, 1,051 | 828, 839 |
| CPUs of both processes in those | 1.9 to 2.3 | 2.8 to 3.2 |
| a round trip in a stream: median, µs | 164, 161 | 276, 281 |
| a call beside that download: median, µs | 1,929, 1,473 | 373, 342 |

### Racks, simulated

    cargo run --release -p oncue-sim --example recovery -- --servers 128 --copies 3,8,16 --watched-ms 150 kill-rack
    oncue bench workloads/oversubscribed.toml --on sim --servers 200 --seconds 0.2 --scale 1.5

A rack of 4% of 128 servers dies at 2,000 pages a second, and returns 700 ms later. Each row is of one seed.

| copies | ms until 99% of pages are whole | pages whole in the worst 10 ms, % | the same two after the return | the worst service's calls in time, % | ms without writes |
|---|---|---|---|---|---|
| 3 | 10 | 97.0 | 50, 97.7 | 99.977 | 24 |
| 8 | 10 | 97.1 | 0, 99.5 | 99.991 | 24 |
| 16 | 10 | 97.1 | 50, 98.3 | 99.971 | 24 |

With uplinks oversubscribed 3 to 1, the SLO holds at 1,000 pages a second, which is 93% of their rate. Beyond that rate, [callers refuse the pages that do not fit](../docs/control.md#a-full-network). Each figure is of one seed.

| load, over the uplinks' rate | calls in time, of those that fit | whole pages, of those that fit | timed out |
|---|---|---|---|
| 1.12 | 92% | 91% | under 0.001% |
| 1.49 | 97% | 97% | under 0.001% |

Uplinks with shallow buffers do far worse, which is [a known issue](../docs/known-issues.md).

### A full uplink, with real processes

    cargo run --release -p oncue --example full_uplink    # as root

Three callers share a shaped port of 100 Mbit/s, and call four servers. Every host takes its link for 10 Gbit/s. A cell is the pages that were whole within 50 ms, as a share of those that fit. It is of one run of a build without `--release`, on a busy machine, and no call timed out.

| the port's buffer | load of 0.7 | 1.125 | 1.5 | 3 |
|---|---|---|---|---|
| 64 KiB | 100% | 86% | 90% | 91% |
| 4 MiB | 100% | 100% | 97% | 80% |

### Separate machines

These were virtual machines, joined by tunnels that run on their own cores. A round trip took 2 ms, and speeds varied widely. **The figures show how oncue scales and fails, not how fast it is.**

[`lab/fleet/scale.py`](../lab/fleet/scale.py) ran 1,000 servers with four empty caches on 40 machines of 8 cores, at `5763cef5`. A change of a setting sent each server under 700 bytes.

| seconds, one run each | MTU 1500 | MTU 9000 | target |
|---|---|---|---|
| start and bootstrap | 19 | 32 | |
| after a power cut that leaves ten off, 99% of the other shards serve | 12 | 10 | 30 |
| repair a tenth of the servers | 8 | 9 | 60 |
| add a tenth | 30 | 33 | 60 |
| drain a tenth | 25 | 28 | 60 |

[`lab/fleet/machines.py`](../lab/fleet/machines.py) ran 64 servers of 2 cores as sixteen clusters of 4, and as one of 64. Sixteen builders offered each server 7,500 calls a second, with the defaults but for a deadline of 45 ms.
Goodput counts the calls that were answered within 25 ms. These are three runs of `14bfa395`, in turn with bare UDP:

| % | in time at 4 | in time at 64 | goodput at 64 against 4 | pages whole at 64 |
|---|---|---|---|---|
| oncue | 90, 83, 89 | 76, 75, 73 | **85, 91, 82** | 14, 11, 7 |
| bare UDP | 93, 89, 94 | 88, 92, 90 | 94, 103, 96 | 73, 73, 84 |

**The target of 95% is missed.** On quieter machines an earlier commit kept 92%. At 64 servers a page takes four times as many sends, which queue in the builder's tunnel, and the hypervisor took up to half of a builder's cores.
[The journal](sixty-four-machines.md) has the evidence.

Two racks of 16 then lost power in turn under that load. None of 21 million calls got a wrong answer, and every saved write was read back. The servers were ready within 4 s of their restart. The slowest outcome took 110 ms.

## Beside those of `787bac6c`

The plot is drawn by `oncue compare --svg` from the medians of these runs of 2 s, in which the hypervisor took under 1%. A dot means that at least two runs held.

| | pages a second | p50, µs | p99.9, µs | runs that held |
|---|---|---|---|---|
| oncue | 300 | 54 / 53 / 50 | 1063 / 1015 / 1055 | 3 |
| oncue | 900 | 79 / 82 / 89 | 1031 / 1103 / 1407 | 3 |
| oncue | 1200 | 117 / 136 / 136 | 1151 / 2095 / 1447 | 2 |
| oncue | 1500 | 227 / 206 / 248 | 1591 / 1551 / 2559 | 1 |
| oncue | 1785 | 507 / 505 / 591 | 4671 / 4447 / no answer | 0 |
| gRPC | 150 | 177 / 181 / 183 | 2351 / 1751 / 1623 | 0 |
| gRPC | 300 | 204 / 193 / 196 | 3823 / 1015 / 1079 | 1 |
| gRPC | 450 | 238 / 232 / 249 | 2023 / 2191 / 19327 | 0 |
| gRPC | 600 | 477 / 611 / 453 | no answer / no answer / no answer | 0 |
| bare UDP | 300 | 26 / 25 / 26 | 228 / 220 / 233 | 3 |
| bare UDP | 1200 | 38 / 38 / 38 | 353 / 325 / 312 | 3 |
| bare UDP | 1800 | 75 / 88 / 94 | 507 / 528 / 608 | 3 |
| bare UDP | 2100 | 170 / 192 / 181 | 717 / 699 / 679 | 3 |
| bare UDP | 2400 | 297 / 5497 / 385 | 833 / no answer / 1597 | 2 |

**A first attempt, at `a8e15723`, was spoilt** by a hypervisor that took up to 23%, and was made again whole. Bare UDP kept 0, 99.99 and 98.6% in time at 1,200.
oncue kept 99.97, 99.81 and 100% at 300; 98.7, 91.7 and 78.3% at 1,200; and 97.8, 92.1 and 67.1% at 1,500. gRPC kept 96.9, 66.4 and 76.1% at 300.

On that machine four open pages to four leaves ran at 453, 475 and 465 a second, which looked like a regression. It was not: in turn on a quiet one, `f289b03e` had 501, 508 and 508, and `787bac6c` 502, 502 and 504.

While a hypervisor took 1 to 6%, `3066b754` missed the SLO on the cluster of 8 in all runs at 600 and 1,000, with 98.8 to 99.85% of calls in time.

On `writes`, one run of `a4030483` saved 99.24% of writes within 10 ms, with a median of 3.0 ms, and its worst service had 96.4% of reads in time. The generator was 97% busy. All three miss their targets.

## `5a81cfda`

Timings are of three runs of 1 to 3 s, made in turn with what they are compared to, on 32-vCPU AMD EPYC guests where bare UDP holds 2,100 pages a second.
The targets were set on machines where it holds 3,000. [The journal](where-calls-miss.md) says which calls miss, and has [older results](older-results.md).

### Pages

    sudo target/release/oncue bench workloads/peak.toml --on cluster --servers 8 --scale 0.8 --seconds 3

| calls within 2 ms, % | pages a second | `f7a83ed5` | `5a81cfda` | the whole SLO |
|---|---|---|---|---|
| `peak`, cluster of 8 | 1,600 | 99.75, 99.68, 99.30 | 99.87, 99.76, 99.83 | **missed** |
| the same with `--tokio-pages` | 1,600 | as above | 99.67, 99.31, 99.80 | **missed** |
| `peak`, one builder | 1,000 | 98.96, 97.77, 98.34 | 99.54, 98.96, 98.65 | **missed**; bare UDP kept 99.47, 98.96, 98.64 |
| the same with `--tokio-pages` | 1,000 | as above | 99.27, 98.78, 99.60 | **missed** |
| `peak-thirds`, cluster of 8 | 3,000 | 99.62, 99.17, 99.17 | **99.65, 96.89, 96.74** | **missed** |
| `steady`, slice | 1,200 | 99.98, 99.96, 99.85 | 99.98, 99.91, 99.98 | held in two runs |
| `steady`, slice | 1,500 | 99.97, 99.78, 99.20 | 99.98, 99.93, 99.97 | held in two runs |
| `hot-cpu`, slice | 500 | 95.3, 92.6, 92.7 | 93.4, 94.3, 95.7 | **missed** |
| `peak`, slice | 2,000 | 49.1, 40.4, 39.5 | 58.1, 43.9, 69.7 | past capacity, and the generator's too |
| `swamped`, slice | 2,000 | 29.4, 31.6, 25.4 | 40.0, 37.3, 38.1 | far past capacity |

The older commit's pages run on tokio. Part of the builder's gain is the rig's, whose played servers now answer reads as real ones do.
The hypervisor took up to 2.4% of the older commit's time and 1.4% of the newer one's.

| | `f7a83ed5` | `5a81cfda` | target |
|---|---|---|---|
| a server's CPU on `steady` at 1,200, over bare UDP's | 1.61, 1.71, 1.68 | 1.74, 1.66, 1.76 | 1.3: **missed** |
| timeouts on `swamped`, % | 0.42, 0.22, 0.53 | under 0.005 | 0.1 |
| the worst neighbour's calls in time on `contended`, % | 98.16, 97.82, 98.02 | 99.75, 99.62, 99.77 | 99.9: **missed** |

**`peak-thirds` at 3,000 has regressed**, and the cause is not known. On [the direct path](../docs/datapath.md), a server's CPU is 1.41 to 1.45 times bare UDP's.

On `faults`, with 8 servers at 500 pages a second, the longest gaps in writes were 52, **228** and 43 ms, in runs of 20 s. The target is 30, and the limit 200.

### Against peers

The peers do not encrypt, and only etcd replicates.

| | oncue | peer | our commit |
|---|---|---|---|
| thousands of writes a second, on three servers of 8 CPUs; etcd | 132, 139, 141 | 45, 47, 51 | `94124d1f` |
| % of the server's cores on `cache-only` at 1,200; memcached | 41, 42, 36 | 47, 47, 45 | `94124d1f` |
| gets of 300 keys a second; twemproxy | 5,732, 5,377, 5,404 | 4,001, 4,270, 3,882 | `5a81cfda` |
| a page to four leaves at 110 a second, median in ms; hand-batched tonic | 2.96, 3.06, 3.13 | 5.35, 5.23, 5.23 | `5a81cfda` |
| such pages a second, with four open | **499, 506, 501** | 542, 542, 540 | `5a81cfda` |
| ms of CPU for each of those, at both ends, without handlers | **3.7, 3.8, 4.3** | 1.9, 1.9, 1.9 | `5a81cfda` |

On another such guest, plain gRPC held the SLO on `steady` in one run of three at 400 pages a second, with 63% of the cores. At 600 it kept about 80% of calls in time.

### Racks, simulated

    oncue bench workloads/rack-recovery.toml --on sim
    oncue bench workloads/oversubscribed.toml --on sim --servers 200 --seconds 0.05 --scale 1.25

When a rack of 40 died among 1,000 servers at peak, the worst service kept 99.95% of its reads in time, and writes stopped for 33 ms. From 80 ms after the death, 100% of pages were whole.

With uplinks oversubscribed 3 to 1, the SLO holds at 1,000 pages a second, which is 93% of their rate. **At 1,200 only 11% of calls are in time**, which is [a known issue](../docs/known-issues.md).
Each figure is of one seed, and [the journal](racks.md) has the rest.

### Separate machines

These were AMD EPYC virtual machines at MTU 1500. Their traffic goes through tunnels that run on their own cores, so the network is far slower than
a data centre's, and speeds vary between machines and runs. **The figures show how oncue scales and fails, not how fast it is.**

An idle round trip took 1.4 to 2.6 ms at the median, and mostly 4 to 8 ms at the 99.9th percentile. A large call takes three, so the
limit for a call is 2 + 3 × 7.7 = 25 ms, and for a page 28. Servers have 2 cores, and the machines that offer the load have 4.

With [the control loop](../docs/control.md), four servers need no setting but the deadline. At 3,000 calls a second each, three runs of `26e917e` answered 99.994, 100 and 99.999% of
the calls, and 98.68, 99.82 and 99.84% within 25 ms. One call in 260 was hedged, 4% were probed, and up to 2% were deferred after they had been admitted.

Three runs of `eeb0dad`, with ten shards a server, answered 99.999, 100 and **99.69%**. We do not know why the third refused 523 calls.

The rest of this page is of an earlier commit, which needed a longer limit on the wait for a core:

    oncue serve --config server.toml --benchmarks --core-wait-max-ms 10
    oncue bench workloads/peak.toml --on cluster --cluster map.toml --builder I/N \
        --scale 0.04 --scale-keys 0.04 --seconds 15 --slo-us 25000 --timeout-ms 45

#### From 4 to 64 servers

The same 64 servers ran as sixteen clusters of 4, as four of 16, and as one of 64, with one builder for every four servers. So each row has the
same machines under the same load. Each figure is the median of three runs, made in turn, with the worst in brackets.
Goodput is calls a second a server that got the right answer within the limit. CPU is all that of the server's process, and not the tunnel's.

| calls a second a server | servers | goodput | share of those offered | against 4 | whole pages | p50, p99 in ms | CPU a call | memory a server |
|---|---|---|---|---|---|---|---|---|
| 3,000 | 4 | 3,039 (2,899) | 99.97% (99.94) | | 99.0% | 3.8, 11 | 34 µs | 43 MiB |
| | 16 | 3,007 (3,002) | 99.94% (99.64) | 99% | 99.4% | 3.7, 12 | 41 µs | 44 MiB |
| | 64 | 2,948 (2,929) | 98.91% (98.64) | **97%** | 86.7% | 5.8, 23 | 54 µs | 47 MiB |
| 7,500 (`--scale 0.1`) | 4 | 7,397 (7,244) | 99.92% (99.90) | | 98.8% | 4.0, 15 | 27 µs | 48 MiB |
| | 16 | 7,434 (7,407) | 99.59% (99.51) | 101% | 95.6% | 4.2, 19 | 32 µs | 52 MiB |
| | 64 | 6,630 (6,537) | 88.41% (87.49) | **89.6%** | 42.4% | 9.4, over 45 | 41 µs | 59 MiB |

The aim was 90%. It is met at the lighter load, and **just missed at the heavier**. At 64 servers the SLO holds at neither. No answer in any run was wrong.
What is offered varies by a few percent with the seed.

A page's 300 calls share fewer datagrams as they spread out: a server answers 3.4 calls a send in a cluster of 4, and 1.6 in one of 64. That fits
the rise of 55 to 60% in CPU a call, which should level off at one call a send. The misses are late answers; servers refused 0.02% of calls at most. The likely
place is the builder's tunnel, which gets each page as one burst of datagrams and took about 0.9 cores at the heavier load. That was not proved.

#### Faults under load

Four servers took 3,000 page calls a second each. A third machine added about 2,000 writes and 4,000 reads a second, which is near what such machines can do:

    oncue verify --map map.toml --seconds 25 --clients 32 --timeout-ms 45 --core-wait-max-ms 10

Both record what they send and get back, and hold it against [the store's promises](../docs/promises.md#the-store). **In every run every promise was kept, and no answer was wrong.**
Every page call ended within 47 ms. Each row is one run, with its fault for 8 s unless it says otherwise. A power cut drops what was not flushed.

| fault | longest that a shard failed writes | writes failed | reads failed | page calls within 25 ms |
|---|---|---|---|---|
| none | 54 ms | 0.05% | 0.05% | 98.6% |
| the power of one server | 147 ms | 0.17% | 0.06% | 97.6% |
| the power of all, for about 4 s | 4.7 s | 3.0% | 2.9% | 73.7% |
| the same, and one comes back empty | 4.8 s | 3.1% | 3.0% | 74.2% |
| one is cut off from the other servers | 132 ms | 0.07% | 0.05% | 97.0% |
| one is cut off from everyone | 130 ms | 0.13% | 0.06% | 94.8% |
| one can send, and hears nothing | 129 ms | 0.15% | 0.03% | 96.7% |
| one disk does 20 operations a second | 67 ms | 0.10% | 0.04% | 97.5% |
| two disks do, so two shards cannot save | 8.0 s | 11.4% | 0.17% | 98.8% |
| the clocks of two servers and two clients jump by an hour, and back | 55 ms | 0.07% | 0.04% | 97.1% |
| each server is restarted in turn | 77 ms | 0.17% | 0.09% | 97.5% |
| a machine is destroyed, and an empty one starts 39 s later (a run of 100 s) | 150 ms | 0.06% | 0.03% | 98.9% |

The empty machine was ready in under a second, with its small share of the keys. `verify`'s clients wait for each answer, so they make fewer calls in an outage,
and their shares understate it. The pages do not wait.

Two further runs had `verify` alone, and kept every promise too.

- **Eight restarts by SIGTERM**, under 8 clients, failed no call. Six of the run's 189,000 calls failed, all nine seconds before the first restart.
- **Nine servers with etcd**, of 4 cores, lost a machine for good, with `repair --after-seconds 10`. Its shards were whole again after 12 s, unasked. Writes stopped for 141 ms, and 0.013% of 850,000 calls failed.

A first round of the table's faults also kept these promises, but found [four defects](separate-machines.md). These figures are from after they were fixed.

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

![Latency against load on peak, for three searches of oncue and one of gRPC](older-capacity.svg)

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
