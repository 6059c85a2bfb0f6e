# The published figures of 0.2.0

This entry has every run of `93a2f84c`, and what was learnt about measuring it. Each part ran on a fresh 32-vCPU AMD EPYC guest, and no guest was chosen or dropped. Steal, in %, is in brackets.

## The target

Bare UDP kept 89.6% in time at 2,000 just before these runs, and 100% just after. The server and the frontend alternated.

| 16 copies | in time | worst service | pages | writes in 2 ms; in 10 ms | write p50, p99, µs | handlers + transport | refused after admission |
|---|---|---|---|---|---|---|---|
| server (1.90) | 98.550 | 97.78 | 9.6 | 36; 96.04 | 2687, 13375 | 30.4 + 42.8 | 6389 |
| (0.38) | 99.878 | 99.93 | 97.9 | 59; 99.90 | 1847, 6527 | 29.8 + 39.8 | 21 |
| (0.06), held | 99.921 | 99.96 | 99.5 | 73; 100 | 1639, 4671 | 29.5 + 38.4 | 29 |
| (0.18) | 99.805 | 99.73 | 91.2 | 78; 99.89 | 1567, 5471 | 29.7 + 39.2 | 211 |
| (0.22) | 99.893 | 99.99 | 99.0 | 56; 99.82 | 1919, 5407 | 30.7 + 41.5 | 34 |

The frontend kept 99.894 (1.06), 99.997, 99.998, 99.967 (all 0.01) and 99.981 (0.16). Its worst service kept 99.88, 99.97, 100, 99.96 and 99.97.

| 3 copies, on a second guest | in time | worst service | CPU | calls a send |
|---|---|---|---|---|
| server (0.18, 0.25, 0.02, 0.03, 0.01) | 74.22, 72.39, 98.77, 98.77, 99.79 | 74.13, 72.15, 98.79, 98.80, 99.81 | 90, 92, 88, 90, 86 | 1.51, 1.51, 1.37, 1.38, 1.37 |
| frontend (at most 0.03) | 99.26, 98.93, 99.37, 99.36, 99.48 | 99.05, 98.59, 99.21, 99.20, 99.31 | 39, 39, 37, 34, 36 | 1.37 to 1.38 |

On that guest the frontend kept 99.991, 99.989 and 99.983 with six copies, and 99.996, 99.997 and 99.988 with eight. That of `0d5881fc`, which has no `--copies`, kept 99.60, 99.76 and 99.75.

The first light slice, at 1,200 pages a second, was spoilt: 98.92% in time (3.5). The second kept 99.954 (0.04), with 18.68% of the cores in handlers, 25.92% in the transport, and stalls for 0.021% of the time. It gave the simulator its costs.

## With a profile

This ran once, on a third guest. The profile was made by the steps of `cargo xtask release`, but on another machine, which was so loaded that the training runs were overloaded.

The server kept 99.949 (0.04), 99.949 (0.02), 99.961 (0.18), 99.973 (0.04) and 99.978 (0.05). It saved 79, 79, 86, 91 and 91% of its writes within 2 ms. The frontend kept 99.999, 99.995, 99.966, 99.958 and 99.991. All ten held the SLO. We had given the series a time limit, which ended it during the light slice. So this build's costs were not measured, and its fleet was not simulated.

| a tenth of the keys, alternating | in time | CPU | median write, µs | steal |
|---|---|---|---|---|
| ordinary | 99.939, 99.928, 99.941 | 69.6, 69.3, 67.9 | 1599, 1663, 1639 | 0.05, 0.07, 0.01 |
| with the profile | 99.950, 99.982, 99.976 | 63.1, 62.4, 62.1 | 1383, 1287, 1295 | 0.34, 0.03, 0.06 |

## The plot

These runs of the ordinary build were on the third guest. `oncue compare --svg` drew their medians, and a dot means that at least two runs held.

| | pages a second | p50, µs | p99.9, µs | runs that held |
|---|---|---|---|---|
| oncue | 300 | 59, 57, 51 | 1335, 1223, 1143 | 3 |
| | 1,200 | 146, 137, 126 | 1407, 1383, 1343 | 3 |
| | 1,600 | 453, 379, 273 | 11007, 2847, 1935 | 1 |
| | 1,800 | 911, 987, 563 | 6271, 8127, 6175 | 0 |
| gRPC | 150 | 178, 179, 167 | 1903, 1719, 1079 | 1 |
| | 300 | 192, 193, 187 | 947, 855, 775 | 3 |
| | 600 | 583, 419, 355 | no answer | 0 |
| bare UDP | 300 | 26, 27, 24 | 226, 227, 214 | 3 |
| | 1,200 | 40, 40, 38 | 374, 330, 349 | 3 |
| | 2,000 | 176, 168, 167 | 767, 667, 1126 | 3 |
| | 2,400 | 14292, 41618, 387 | no answer, no answer, 2106 | 0 |

## The simulated fleet

At the measured costs the fleet of 1,000 used 30.8 + 44.8% of its cores, where the real slice used about 70. It [pays twice for feeding its copies](../docs/simulator.md). Of its writes, 69% ended within 2 ms, and at the default costs 96%.

`--costs-from` takes only a report of the same workload. `rack-dead` and `oversubscribed` have the services of `peak`, so we ran copies of them under that name. Offered 1.25, 1.5 and 2 times its rate, `oversubscribed` kept 99.876, 74.8 and 58.9% of its calls in time, and 100, 70.8 and 52.9% of its pages. An earlier build did better past the uplinks' rate, with three copies, the default costs and twice the time. We did not find out which of those differences matters.

## Beside earlier versions

All ran on the second guest, with three copies and no bundles. The runs of `faults` lasted 12 s. The first version does not encrypt.

| | first version, `1dfeb4e` | `0d5881fc` | `93a2f84c` | goal |
|---|---|---|---|---|
| **One server** | | | | |
| `steady` at 1,200 pages a second: % in time | 100, 100, 96.08 | 99.95, 99.98, 99.76 | 99.98, 99.99, 99.96 | the SLO: held |
| its CPU, %; bare UDP takes 35, 36, 37 | 55, 53, 62 | 58, 60, 72 | 62, 61, 74 | the first version's: **missed** |
| `steady` at 1,600: % in time | 99.99, 99.99, 91.88 | 99.88, 99.93, 99.84 | 99.96, 99.91, 99.97 | the SLO: held in two runs |
| `peak` at 2,000: % in time | 11, 27, 14 | 68, 74, 84 | 89, 79, 88 | 99.9: **missed** |
| `hot-cpu`: % in time | 99.2, 99.5, 98.1 | 97.9, 97.0, 98.0 | 97.0, 96.0, 97.7 | 99.9: **missed** |
| **Eight servers, on `peak`** | | | | |
| at 1,000: % in time | 99.61, 99.78, 99.50 | 99.96, 99.89, 99.93 | 99.98, 99.88, 99.97 | the SLO: held in two runs |
| at 1,400: % in time | 98.11, 98.89, 98.66 | 99.90, 99.82, 99.88 | 99.90, 99.90, 99.87 | the SLO: **missed** in all |
| its median write, ms | 1.4, 1.4, 1.5 | 1.6, 1.8, 1.7 | 1.3, 1.4, 1.2 | |
| its writes within 2 ms, % | | 75, 64, 69 | 89, 87, 93 | 75: met |
| **Eight servers, on `faults`** | | | | |
| % in time | 99.63, 99.93, 99.74 | 99.73, 99.75, 99.74 | 99.86, 99.92, 99.92 | 99: met |
| the longest that a shard saved no write, ms | 116, 115, 116 | 64, 86, 68 | 23, 23, 34 | 30: met in two runs |
| CPU, % | 24, 21, 24 | 22, 22, 22 | 25, 26, 25 | |

These are the other columns.

| | `1dfeb4e` | `0d5881fc` | `93a2f84c` |
|---|---|---|---|
| `steady` at 1,200: steal | 0.01, 0, 0.60 | 0, 0, 1.09 | 0, 0.01, 0.30 |
| its median write, µs | 1159, 1103, 1407 | 1575, 1391, 2639 | 1183, 1175, 1495 |
| `steady` at 1,600: steal | 0, 0.01, 0.19 | 0.01, 0, 0.02 | 0.01, 0, 0.02 |
| its CPU | 75.4, 75.3, 83.5 | 79.8, 79.0, 83.4 | 81.6, 83.3, 85.9 |
| `steady` at 1,800: in time | | | 98.57, 98.46, 97.43 |
| `hot-cpu`: refused | 675, 359, 2069 | 5510, 8308, 5490 | 8629, 8325, 6209 |
| `peak`: refused | 363105, 477977, 307515 | 14418, 3166, 2038 | 1513, 1041, 786 |
| eight at 1,000: worst service | 98.89, 99.28, 98.34 | 99.99, 99.95, 99.96 | 99.99, 99.78, 99.93 |
| eight at 1,400: worst service | 95.09, 96.62, 95.47 | 99.89, 99.53, 99.84 | 99.87, 99.78, 99.83 |
| `faults`: pages complete | 98.7, 98.9, 98.7 | 90.3, 94.1, 88.6 | 99.3, 99.1, 99.3 |
| its median write, µs | 1527, 1407, 1495 | 3375, 2895, 3583 | 1695, 1487, 1503 |

Bare UDP kept every call in time at 1,200 and at 2,000, and 90, 61 and 47% at 2,400. On `peak`, the first version left 12,897 calls of one run without an outcome.

## The fleet at the profile's costs

This ran last, on another guest, with the same profile as the five runs that held. The slice at 1,200 had all the keys and 0.11% of steal. It kept 99.973% of calls in time, with 17.2% of the cores in handlers and 22.1% in the transport, and its median write took 1,207 µs.

At those costs, one run of the 1,000 held the SLO. It kept 99.940% of calls in time, and the worst service 99.96%. The median write took 1,719 µs, 82% of writes ended within 2 ms, and the servers used 66.4% of their cores. So each part of the target has held, but on two guests, and with a profile whose training was run step by step on a busy machine.

**One pass from end to end missed.** On yet another guest, `cargo xtask release` made its own profile, and the server and the builder then ran five times each. The hypervisor took 1.1% of the time over the whole pass. The builder held the SLO in all five runs, and the server in two, at 63 to 68% CPU. No answer was wrong. We did not keep each run's figures, and the fleet was not simulated.

## A flood through the gateways

A loaded machine had suggested that the latest changes to writes lowered the peak. They did not. These are thousands of writes saved a second by four servers of two cores, with their files in memory, in the order of the runs.

| connections | 4 | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|---|
| `78e0a44b`, while the guest was noisy | 7.7 | 7.6 | 9.2 | 10.8 | 16.9 | 22.3 |
| `93a2f84c`, likewise | 11.0 | 18.7 | 25.7 | 18.1 | 22.9 | 34.8 |
| `93a2f84c`, quiet | 14.1 | 25.9 | 41.5 | 46.4 | 47.6 | 50.2 |
| `78e0a44b`, quiet | 11.9 | 21.6 | 30.8 | 36.3 | 49.4 | 49.7 |

The second run fell under the promised 80% of its best rate at 64 connections. In each of the four, some write waited for 50 to 54 ms at a gateway.

## What measuring taught

- **The first minutes on a guest were often its noisiest.** Steal was 10 to 20% at first on one, which spoilt five runs of `78e0a44b` with three copies, and 0.02% a few minutes later. We do not know why.
- **Steal decides the verdict.** With three tenths of the keys, `918b119a` held the SLO in three runs with at most 0.12% of steal, and kept 96.7% in time with 1.7%. Variants that differ by less than that can be compared only by alternating them within one run.
- **A slice with all its keys takes one to three minutes.** One thread spends over 50 s of CPU filling the copies.
- **One earlier slice applied only 69,375 of about 93,000 writes to its copies.** We did not find the cause. In every later run that counted them, the copies applied at least 95% of the writes.
