# What the fixes cost

[Each bug's page](bugs/README.md) has its own cost. This is all of them together, against the release before. Nothing was tuned.

## At `deb7821b`, against `0be6ce6b`

[The results](../docs/results.md) have the method, and the later `f7a69af0`. By the medians, a write of `writes` took 1.5 times as long here and 1.8 times there. The release was slower there too, so the load was nearer to capacity. The two were not compared with each other.

| | `0be6ce6b` | `deb7821b` |
|---|---|---|
| `peak`: median call, µs | 551, 563, 555 | 583, 571, 547 |
| its median write, µs | 1,679, 1,799, 1,399 | 2,943, 3,599, 2,351 |
| % of its calls within 2 ms | 99.89, 99.82, 99.95 | 99.72, 99.74, 99.81: **missed** |
| `writes`: median write, µs | 4,831, 3,711, 3,439 | 5,631, 5,695, 4,735 |
| % of those saved within 10 ms | 96.67, 99.39, 99.32 | 95.96, 93.72, 98.71: **missed** |

## At `1828e28`, against `67ca83f`

We suspected the sockets' error queue and backlog signal, MTU probes, a read's look-up of its slot, and larger envelopes. The two took turns on a quiet AMD EPYC guest of 32 vCPUs, in three runs of 3 s each, with new seeds. Every run is shown.
Bare UDP at 2,000 pages a second kept 100% within 2 ms before each, with 50 to 55% of the cores for transport, so it was a slow machine. No run held the SLO, and no answer was wrong.

| | | `67ca83f` | `1828e28` |
|---|---|---|---|
| `steady`, slice at 1,600 | calls within 2 ms | 97.90, 90.33, 91.51% | 92.45, 97.49, 91.60% |
| | transport, of the cores | 70, 70, 69% | 70, 69, 71% |
| `peak`, cluster of 8 at 1,600 | calls within 2 ms | 98.23, 97.34, 98.29% | 98.54, 98.57, 97.10% |
| | transport | 26, 27, 27% | 26, 24, 28% |
| `peak`, one builder at 1,000 | calls within 2 ms | 92.79, 90.29, 92.54% | 90.95, 93.45, 88.63% |
| | the median call | 1,087, 1,159, 1,127 µs | 1,119, 1,055, 1,183 µs |
| `writes`, cluster of 8 | writes within 10 ms | 98.17, 93.31, 97.73% | 98.30, 98.66, 98.54% |
| | the median write | 4.8, 4.5, 4.3 ms | 4.1, 3.9, 4.6 ms |
| gateway, one connection | sets a second | 644, 622, 651 | 639, 662, 583 |
| 32 connections, one set at a time on each | sets a second | 11,429, 12,054, 11,538 | 10,199, 10,510, 9,734 |
| | p99 | 4.6, 4.4, 4.6 ms | 6.0, 5.6, 6.0 ms |
| 8 connections, 50 at a time on each | sets a second | 45,833, 49,633, 49,500 | 56,333, 55,500, 57,066 |

The gateway's rows are 1.5 s of 400-byte sets from Python processes to `oncue up --servers 3`. Keys were drawn log-uniformly from 100,000, and every set was stored.

**Calls and pages show no cost beyond the spread of the runs**, which would hide one of a few percent. **Many connections that each wait for one set lost 12%**, and pipelines gained 14%.
We put both down to connections now sharing one writer for each shard, but did not time that change by itself.

## At `4610934`

The two took turns on an AMD EPYC guest of 32 vCPUs that ran nothing else, by the command below, in three runs each, with new seeds. Every run is shown. It was slower than the guest of the next table.

| on a slice | | `98c567c` | `4610934` |
|---|---|---|---|
| `peak` | calls within 2 ms | 71.0, 73.3, 73.9% | 67.8, 71.0, 69.9% |
| | the median write | 2.5, 2.4, 2.4 ms | 4.1, 3.9, 3.7 ms |
| | writes within 10 ms | 98.24, 99.28, 99.50% | 97.70, 99.04, 98.13% |
| `writes` | the median write | 2.4, 2.9, 2.5 ms | 4.9, 4.8, 5.2 ms |
| | writes within 10 ms | 99.98, 97.67, 99.78% | 97.69, 98.60, 96.24% |
| | the median call | 124, 151, 125 µs | 261, 253, 277 µs |

No answer was wrong. **By the medians, a write takes 1.6 times as long on `peak` and twice as long on `writes`**, where the median call does too. Which fixes cost how much of that was not measured.

## At `430d6d6`

The two took turns on a quiet AMD EPYC guest of 32 vCPUs, in three runs of 8 s each, with new seeds. Every run is shown. That machine is too slow for `peak` and `writes` on either commit, so these
are figures at and past capacity, and the README's were of another machine.

    sudo target/release/oncue bench workloads/peak.toml --on slice --seconds 8

| on a slice | | `98c567c` | `430d6d6` |
|---|---|---|---|
| `peak` | calls within 2 ms | 82.3, 83.1, 82.3% | 75.1, 83.0, 83.0% |
| | calls answered | 85.0, 86.8, 85.1% | 80.8, 87.2, 87.7% |
| | the median write | 2.0, 2.2, 2.0 ms | 3.1, 2.9, 2.8 ms |
| | writes within 10 ms | 99.78, 99.67, 99.75% | 99.35, 99.74, 99.64% |
| `writes` | the median write | 2.2, 2.3, 2.2 ms | 4.0, 3.5, 3.8 ms |
| | writes within 10 ms | 99.99, 99.87, 99.97% | 99.50, 99.82, 99.62% |
| | the median call | 102, 102, 107 µs | 154, 113, 129 µs |

No answer was wrong. **A write takes 1.4 to 1.7 times as long**, which we put down mostly to [its second flush](bugs/damage-passes-for-the-end-of-a-log.md), and `writes` no longer has 99.9% within 10 ms in any run.

The same comparison on a cluster found two regressions past capacity. [One is fixed](bugs/host-that-starts-into-a-surge-collapses.md), and the change that made [the other](bugs/growing-neighbour-of-a-flood-loses-calls.md) was taken back.
