# The baseline

The first version that does the main job from start to finish: pages over the replicated store, with writes
flushed on two of three and every answer checked. Datagrams are not yet encrypted. Later versions are
measured against it.

**The tag `baseline` is commit `1dfeb4e`.**

## Capacity

Pages a second for each 16-core server, on a shaped slice with 2,000 builders. 32 vCPUs of an AMD EPYC, with
under 0.05% of them stolen in the runs that held, and one virtual disk for all three replicas.

    sudo target/release/oncue bench workloads/peak.toml --on slice --find-capacity --seconds 5

| | three runs | median | target |
|---|---|---|---|
| `peak` | 1,325, 1,542, 1,682 | **1,542** | 2,000 |
| `hot-cpu` | 449, 459, 439 | **449** | 500 |

Those runs were of `fe2bbb1`. The tag differs from it only in how log files are checked at a start, and
in not reusing old ones, which runs this short never did. Three
more runs, of `7ca08a8`, gave 1,384, 1,509 and 1,610 on `peak`, and 439, 430 and 449 on `hot-cpu`.

| at the median | p50 | p99 | p99.9 | handlers | transport | link in, out |
|---|---|---|---|---|---|---|
| `peak` | 117 µs | 487 µs | 1,431 µs | 19% | 54% | 51%, 49% |
| `hot-cpu` | 152 µs | 739 µs | 1,191 µs | 66% | 19% | 24%, 10% |

## What limits it

- **Transport takes 18.7 µs a call** on `peak`. About 11 are sends and 3.5 receives. Full rate would need over
  90% of the cores, and the builders' 13 cores are as full as the server's 16.
- **On `hot-cpu`** the first thing to fail is usually the count of requests admitted and then refused.
- **The p99.9 is the median write.** Writes are 0.24% of calls and take about 1.4 ms, most of it the shared disk.
  When that disk is slow, the SLO fails at any rate.
- **The machine.** The search is a bisection, so one pause of 10 ms early in it costs a tenth of the result.
  With 1 to 3% of the cores stolen, a quarter of `peak` missed the SLO in eight runs of nine. With 4%, 70% of `peak`
  answered only two thirds of its calls in time. Look at `steal_share` before believing a figure.
- Preloaded keys were then cheaper to read than keys that had been written, which flatters these figures a little.
