# One home for admission

## The problem

The project's idea is that a request arrives just as a core frees up. At `0d5881fc` no file said so. Eight methods of `Server`, in four files, decided whether a request may start:
`may_run_at_once`, `place_in_run`, `admit`, `passes_followers`, `await_grant`, `is_due`, `hurry` and `room_for_followers`. A ninth, `refuses`, turned requests down.
Each worked out its own bounds, and any of the server's files could change the grant queue, the shedding state or the order of sends. The manual gave the grant's queue as 0.25 of the limit, which held for one class of five.

The next changes all touch these rules. So the aim was to move them, and to show that nothing else changed.

## The design

`admission::decide(bounds, forecast, batch)` returns run, queue, grant, wait, redirect or refuse. `GrantQueue`, `Shedder` and `Outbox` have private fields, and do not import `Server`.

| question | chosen | the other way, which was not built |
|---|---|---|
| What is a forecast? | A trait of 18 questions. | A struct of numbers is plainer. But a brief read asks for no predicted start today, and each such answer reads memory that all cores write. |
| One rule, or a rule for each state? | Nine states, in one `match`. It is inlined, so each caller pays for one arm. | One rule for all would change the numbers. A run must start before its bound and a lone request may start at it, and they count different work as ahead of them. |
| Is a read's place one verdict? | Two: run inline, and then join a run. | The last run's claim is brought up to date between them. To do that first would change what the overload controller reads. |
| Does "due" give the count? | No. The count is asked for only of the request that has won the link. | Every service's first batch would be measured every 20 µs while the link is full. |

What is not as clean as it looks:

- `Forecast::is_eldest` also tells the other lanes of the request, since that is how they find the eldest. `decide` itself writes nothing.
- Three verdicts stay outside: a hedge that is ignored (`admit.rs`), a request that waits for memory (`room.rs`), and whether a read may join a tail (`tail.rs`). `first_forecast` stays in `defer.rs`, since it reports a loss before the verdict reads the controller.
- There are still two kinds of lease. A tail's is in `GrantQueue`, and a lone request's is its timer. To merge them would reorder timers.
- `Shedder` has the server's rules. The caller's, in `caller/cutoffs.rs` and `caller/congestion.rs`, did not move. `Outbox` orders sessions, and the answers to reads without records still wait in `Replies`.

### Where the next changes go

| change | place |
|---|---|
| calls of milliseconds | `Bounds` is an argument, so each service can have its own, scaled by its cost. Today a lane has one. |
| a forwarded service with slots | It answers `start_in`, `cost` and `interval` from its free slots. `decide` knows nothing of cores. |
| a batch admitted as one request | `Queue` and `Grant` carry a count. `JustRead`, `Unrecorded` and `Whole` would become one state. |
| a congestion window | `window_bytes`, `transfer_time` and `link_has_room` are all that `decide` knows of the incoming link. They would take the batch's path. |

## The digests

The simulator hashes the time, source, destination and bytes of every datagram as it is sent, in a chain for each host. [The manual](../docs/simulator.md#digests) has the command.
The hash was added first, at `5bfff510`, whose product code is that of `0d5881fc`.

Five seeds make 540 runs: 120 of workloads on three servers of 2 to 16 cores, 120 seeds of the swarm, and 300 lone bursts. The workloads include `contended`, `incast`, `squalls`, `narrow`, `herd`, `stalls`, `gray-link`,
several overloads, all four `--grants` policies, and a round trip of 2 ms.

| step | runs that differ, of 540 |
|---|---|
| the three types, `399591e9` | 0 |
| `decide`, `c0aec8fb` | 0 |
| the renames and the tuning table together, `13384fab` | 0 |

### What the digests notice

One build had 38 changes planted, each behind a variable of the environment. Most took a tenth off a bound. Counts and divisors moved by one or two, or by a factor of two.

| planted in | changes | noticed with one seed | noticed only with five | not noticed |
|---|---|---|---|---|
| admission | 24 | 22 | 2 | 0 |
| the numbers that left `overload.rs` | 14 | 7 | not tried | 7 |

The two are the largest urgent request, and the cap on a cost that is over half of the timeout. One run of the 540 noticed each, and both have unit tests.
Several of the 22 were noticed by one run of the first group that was tried, so the cases should not be thinned.

The seven are `RETEST_SLOWNESS`, `SPARED_LEVEL_MAX`, `TIMEOUT_GROWTH_MAX`, `OUTLASTING_TIMEOUTS`, `BACKGROUND_WAIT_PARTS`, `DANGER_SHARE` and `TOP_PRIORITY_DANGER_SHARE`.
The simulated builders send only normal pages, which probably explains some. Those seven were only given names, but whoever changes them needs other evidence.

## Instructions

Millions of instructions under callgrind, inside the server's `handle_datagram`, `handle_timers`, `poll_transmit`, `due_at`, `answer` and `give_back`. Both builds do the same work, since their datagrams are the same.
They are of the `dev` profile, which is optimised and keeps its assertions. A release build was not measured, and nor was time.

| run | `5bfff510` | `13384fab` | change |
|---|---|---|---|
| `call_cost` | 4,550 | 4,439 | −2.4% |
| `stalls`, 4 cores: mostly brief reads | 262.0 | 260.4 | −0.6% |
| `contended`, 4 cores at 1.5 times the load: grants | 679.2 | 670.3 | −1.3% |
| `narrow`, 4 cores at 6 times the load: runs and tails | 918.5 | 866.3 | −5.7% |

The gain is probably from working the bounds out once. It is not even: `answer` rose by up to 3%, and `poll_transmit` by 2% in `call_cost`.

## The query for wire version 10

`31c53e67` deleted the query, which only serves programs older than `0d5881fc`. We expected it to change only runs with dead servers, and of the 540 it changed 116 of the swarm and one burst.
But a flood's callers also send it, to a server that has not yet answered them. Without those datagrams the run takes another course, and `refusing_a_flood_takes_little_from_its_neighbours` failed.
That test demands over 98.5% of each neighbour's calls in time, on seed 3. The worst neighbour, by seed:

| seed | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | mean |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| with the query | **97.92** | **98.22** | 98.60 | 99.37 | 99.07 | 99.19 | 99.02 | 98.83 | **98.31** | 99.15 | 98.77 | 98.92 | 98.78 |
| without | 98.75 | 99.13 | 98.60 | **98.13** | 99.02 | 99.19 | 99.12 | 98.83 | 98.81 | 99.15 | 99.06 | 99.03 | 98.90 |

So the deletion shows no harm. The product misses that figure on some seeds either way, and any change of behaviour can make seed 3 one of them.
A failing test is not given another seed or limit, so the commit was reverted. The test was wrong to judge by one run, so it was replaced, and the query was then deleted again.

### A test of twelve seeds

The new test runs the same workload on seeds 0 to 11. The worst neighbour's mean must be over 98.6%, and nine runs must meet the old bound of 98.5%. It costs twelve times as much.
To compare the two, the transport was made slower than the test's factor of 1.7, which stands for a change that makes refusals dearer.

| build | seeds | mean | lowest | runs that the old test passes, of 12 | new test |
|---|---|---|---|---|---|
| with the query | 0 to 11 | 98.78 | 97.92 | 9 | passes |
| without | 0 to 11 | 98.90 | 98.13 | 11 | passes |
| without | 12 to 23 | 98.90 | 97.73 | 10 | passes |
| without | 24 to 35 | 99.04 | 98.43 | 11 | passes |
| without, factor 1.8 | 0 to 11 | 98.77 | 98.43 | 11 | passes |
| without, factor 1.9 | 0 to 11 | 98.92 | 96.79 | 10 | passes |
| without, factor 2.0 | 0 to 11 | 98.09 | 97.70 | 1, and seed 3 fails | fails |

The first row is worked out from the table above. No fault was planted in the product's code.

Suppose that a product misses 98.5% on half of all seeds. The old test passed it half of the time, and the count of runs alone passes it 7% of the time. At seven seeds in ten, those are 30% and 0.2%.
The new test is the more lenient only for a product that misses on under three seeds in ten, as `0d5881fc` does. Another model checked the test, and raised its count from eight runs to nine, which is what `0d5881fc` has.

A floor of 97.5% for every run was tried, and dropped. Seed 20 gives 97.73, so one run's luck would have decided again.
