# What the fixes cost

[Each bug's page](bugs/README.md) has its own cost. This is all of them together, against `98c567c`. Nothing was tuned.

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
are figures at and past capacity, and [the README's](../README.md#how-fast) are of another machine.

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
