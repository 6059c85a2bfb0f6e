# Starting a page without waking a CPU

## The problem

An application makes its pages in tasks, on threads that sleep between them. On one builder at 1,000 pages a second, only 89 to 93% of calls were answered within 2 ms, though its cores were under half busy.
Clock readings in the task showed one cause. A page's task began 120 to 200 µs after its time at the median, and 1.7 to 2.9 ms after it at p99. That alone makes all 300 of its calls late.

## The options

| name | design | commit |
|---|---|---|
| spinners | While a pinned host polls, a thread under `SCHED_IDLE` occupies each CPU that pages are sent from, so that it does not halt. The application does not change. | `436db9b` |
| executor | The host's polling cores run the application's tasks, through a new `Executor::spawn`. The host gets all of the builder's cores. | `6e041dc` |
| yielding | Each tokio worker has a task that yields for ever, so it never parks. | `8bdd0be` |
| inline | The core that finds a page due makes it, and tokio takes the answers. No application is built like that, so it only shows a bound. | `8bdd0be` |
| waves | The task also calls `send` after every 96 calls. | `8bdd0be` |

At `8bdd0be` the variable `TRIAL` chooses among them: `off`, `idle`, `host`, `yield`, `inline` or `host-waves`. They took turns on an AMD EPYC guest of 32 vCPUs, in three rounds with one new seed each.
Bare UDP at 2,000 pages a second kept 99.73, 100 and 100% within 2 ms there, with 51 to 54% of the cores for transport, so it was a slow machine. The first round had up to 1.2% steal. No answer was wrong, and no run held the SLO.

    sudo target/release/oncue bench workloads/peak.toml --on builder --seconds 3
    sudo target/release/oncue bench workloads/peak.toml --on cluster --servers 8 --scale 0.8 --seconds 3

The last two columns count from the page's intended start, and are medians of the three runs.

| one builder at 1,000 | within 2 ms, % | the worst service, % | the median call, µs | the task begins: p50 / p99, µs | all is handed to the host: p50, µs |
|---|---|---|---|---|---|
| before | 84.64, 89.55, 91.16 | 82.51, 87.85, 89.69 | 1,231, 1,199, 1,151 | 138 / 2,097 | 711 |
| **spinners** | 97.24, 98.27, 98.58 | 94.49, 95.48, 96.22 | 1,111, 1,011, 1,039 | 62 / 195 | 576 |
| executor | 97.16, 98.21, 98.54 | 96.06, 97.13, 97.43 | 1,103, 1,031, 1,011 | 10 / 153 | 548 |
| yielding | 97.01, 98.54, 99.08 | 94.18, 95.80, 96.65 | 1,103, 983, 927 | 10 / 142 | 511 |
| inline | 97.20, 97.93, 99.27 | 94.88, 95.95, 97.54 | 1,019, 971, 867 | 6 / 139 | 517 |
| executor and waves | 94.33, 98.65, 99.10 | 91.78, 97.61, 98.37 | 983, 811, 795 | 9 / 156 | 554 |

| cluster of 8 at 1,600 | within 2 ms, % | the worst service, % | the median call, µs | the task begins: p50 / p99, µs | all is handed to the host: p50, µs |
|---|---|---|---|---|---|
| before | 97.04, 97.52, 98.16 | 93.35, 94.32, 94.83 | 831, 811, 787 | 107 / 882 | 414 |
| **spinners** | 97.83, 98.16, 97.73 | 93.20, 93.98, 93.11 | 835, 779, 799 | 60 / 311 | 359 |
| executor | 97.41, 98.71, 98.51 | 93.56, 96.68, 96.38 | 775, 683, 703 | 8 / 194 | 318 |
| yielding | 96.86, 98.52, 99.03 | 91.58, 94.60, 96.65 | 803, 727, 655 | 9 / 253 | 325 |
| inline | 94.24, 96.91, 98.24 | 87.93, 92.57, 95.11 | 867, 755, 715 | 6 / 231 | 294 |
| executor and waves | 96.83, 98.34, 98.99 | 91.93, 95.64, 97.37 | 743, 635, 591 | 8 / 210 | 328 |

An earlier comparison, at `7740ef8`, fell on a guest with 8 to 24% steal, where bare UDP kept nothing within 2 ms. It shows only how the designs fail. The builder kept 7, 26 and 11% before, 12, 14 and 22% with spinners, and 29, 46 and 50% inline.
Spinners took the task's median start from 730–1,030 µs to about 170, but its p99 stayed at 9 to 17 ms, where yielding had under 2. A `pause` in the spinner's loop changed nothing that we could see there.

## The choice

**Spinners are shipped, and are on by default for pinned hosts.** They gain a builder as many calls in time as any other design, with any executor and no change to an application or to the rig. On a quiet machine they gain the cluster nothing that we can measure.

- The executor is better for the worst service by one to three points, and on the cluster. But an application must move its tasks there, where they cannot block or make tokio's timers, and escape the services' shares.
  It is worth another look when a call's path is shorter and its 50 µs count for more.
- Yielding spins at normal priority, so it competes with the host's cores unless the application has pinned its workers. It works only with tokio.
- Waves take up to 220 µs off the median call, and a user can already send them. A `Page` cannot do so by itself without changing its meaning: `until` extends the deadlines of unsent calls, and a page that is dropped unsent sends nothing.

The spinners use CPU time that would have been idle, and it shows in the process's usage. `SCHED_IDLE` ranks them only within their cgroup, so they compete with other cgroups and count against a quota.
So there are none on floating cores or under a quota, none below the load at which the host polls, and at most one for each of the host's cores. Each stops 50 ms after its CPU's last page.

## Spinners against the commit before

The two took turns in three runs of 5 s each, with new seeds, on a noisier guest. Bare UDP at 2,000 kept 61.18, 100 and 83.60% within 2 ms before the old commit's runs, and 100, 100 and 99.64% before the new one's.
**So the old commit met more noise, and this table overstates the gain.** The quiet comparison above is the one to quote. No answer was wrong. In the old commit's first run of the builder, one outcome took 79 ms.

| `peak` | | `180455f` | `436db9b` |
|---|---|---|---|
| one builder at 1,000 | within 2 ms, % | 73.70, 83.60, 68.59 | 80.26, 95.01, 96.71 |
| | refused, % | 4.32, 0, 2.63 | 15.84, 0.02, 0 |
| | steal, % | 1.5, 0.6, 1.8 | 1.1, 0.8, 0.2 |
| cluster of 8 at 1,600 | within 2 ms, % | 61.14, 74.71, 91.64 | 94.75, 95.26, 96.43 |
| | steal, % | 7.5, 5.7, 1.8 | 3.0, 1.9, 0.5 |
| a builder and 8 played servers on two shared CPUs, scale 0.5, for 2 s | the median call, µs | 2,351, 2,463, 1,839 | 2,335, 2,399, 2,671 |
| | within 2 ms, % | 24.85, 18.93, 61.63 | 29.27, 31.94, 16.40 |

On two CPUs the cores float, so there is no spinner. We did not find out why one run with spinners refused 16% of its calls.

## What we guessed wrongly, and what is left

We expected the wake-up to be much of the median call's 1,200 µs. It is about 150: it was the tail that it made. An earlier trial of spinners in the rig alone had gained the cluster most, and here it was the builder.

A builder's first round is still handed over about 200 µs after the page's time, and its last after 580. Nearly all of that is one core making 300 calls and choosing their replicas.

## When the cores poll

A pinned host's cores poll from 5,000 calls a second, so a task on its executor starts at once, and all of them send a burst of pages.
