# A server whose cores are full

## The problem

On a slice, `hot-cpu` kept 94% of its calls in time. The first version, `1dfeb4e`, had once kept 99.15%, and the target is 99.9. **The target is still missed.**

We expected to find calls that waited beside idle cores. There were no idle cores. These are three runs in turn, on an AMD Zen 3 guest where bare UDP holds 2,100 pages a second:

| | within 2 ms, % | refused, % | handlers and transport, % of the cores |
|---|---|---|---|
| `1dfeb4e`, unencrypted | 95.2, 97.8, 97.2 | 2.3, 0.8, 1.1 | 73 + 24 |
| `67ca83f` | 91.9, 92.6, 93.2 | 6.6, 5.4, 5.7 | 66 + 29 |
| `f289b03e` | 94.1, 93.9, 95.8 | 5.1, 5.4, 3.8 | 68 + 30 |

The workload's handlers need 73% of the cores, so on this guest it is a slight overload, and nine misses in ten are refusals, mostly by a cutoff. Each microsecond of transport a call is another 1% of the cores.
In the simulator the calls are in time at 23 µs, which is 93% of the cores. On the guest a call cost 28 to 38 µs, as the machine was in a fast or a slow phase.

## Why a call costs more here than on `steady`

- A third of the calls need a grant, so there are 1.33 sends a call, and not 1.11.
- **Lanes keep moving.** Half of the ranking handlers take over 100 µs, and then another core takes their lane over. That was 22 to 34 times in 100 calls, against 3 on `steady`.
  After each handler a core also took the eldest request of the whole host, and moved that one's lane again to answer it. Eight of the guest's cores share a cache, and a miss beyond those is slow.
- **Granted requests shut out small ones.** Grants fill a queue to 500 µs and a flight, and a request that came whole could join one of only 562. So the two services with small requests were deferred for their neighbours' sake, and each deferral costs two or three more sends.

## Options

`1daf36af` has each behind a variable. The simulator has no caches, so it can only say what a lazier core loses. These are the calls within 2 ms for two seeds, with a transport of 23 µs, at rates that need about 98 and 100% of the cores:

| simulated | × 1.05 | × 1.075 | takeovers in 100 calls, at 1.05 |
|---|---|---|---|
| as it was | 98.4, 95.0 | 88.9, 96.9 | 28 |
| **A. a core with a backlog takes a lane over after 200 µs** | 97.8, 99.2 | 89.0, 96.9 | 16 |
| after 300 µs | 92.4, 99.4 | 88.8, 96.7 | 10 |
| B. after as long as the eldest queued request has waited, up to 300 µs | 98.1, 99.4 | 89.3, 97.3 | 16 |
| **C. its own queue goes first, unless another's is 150 µs older** | 98.0, 88.7 | 89.7, 96.7 | 28 |
| **D. whole requests may join a queue of 703 µs** | 98.6, 99.2 | 95.5, 96.0 | 28 |
| grants fill a queue only to 300 µs | 98.1, 99.4 | 96.2, 93.3 | 28 |
| E. deferred requests are granted from a queue of 100 µs, and not 250 | 96.3, 98.3 | 90.1, 96.4 | 28 |
| only from an empty one | 95.0, 94.5 | 90.5, 96.8 | 29 |
| one run of over 500 µs does not mark its method as long | 98.5, 94.3 | 89.5, 96.7 | 28 |
| A to E | 98.7, 99.5 | 95.9, 96.2 | 13 |

The runs near 89% are in a state that feeds itself. Calls that have waited for half of their timeout are let in ahead of others, and each makes a fresh one wait.

On the guest, three runs in turn. The machine was slower in the first round. Every row but the first also has [some small steps](server-cost.md#steps-against-cache-misses).

| real | within 2 ms, % | µs of transport a call |
|---|---|---|
| as it was | 95.7, 97.4, 97.3 | 31.4, 28.6, 28.5 |
| only the small steps | 94.2, 98.0, 96.9 | 34.3, 27.2, 28.8 |
| B | 96.3, 98.5, 96.7 | 30.7, 26.8, 29.1 |
| C | 95.9, 98.0, 94.9 | 30.6, 27.0, 30.1 |
| D and E | 96.7, 97.8, 97.8 | 30.3, 28.3, 27.6 |
| A to E | 97.8, 98.1, 98.6 | 28.1, 27.4, 26.8 |

## What we chose

A, C and D. A needs no new constant, and does what B does. D only takes a cap away: admission counts on one core fewer than the host has, which it did already on hosts of up to four.

A later run, of `43da0db6`, met a slower machine. The first cell had 2.3% of steal, and the first of the third row 1.2%.

| real | within 2 ms, % | µs of transport a call |
|---|---|---|
| none | 90.5, 95.3, 96.1 | 36.0, 31.6, 30.7 |
| **A, C and D** | 94.9, 95.9, 97.1 | 30.8, 30.5, 29.4 |
| and B | 94.9, 94.8, 97.6 | 33.2, 31.3, 28.5 |
| A at 350 µs, C at 300, and D | 95.6, 92.2, 97.0 | 31.0, 31.8, 29.8 |
| A, C and D, at nine tenths of the rate | 99.29, 99.88, 99.85 | |

So the three gain about 1 µs and one point. `peak` on the cluster of 8 at 1,600 kept 99.56, 99.71 and 99.81% with them, and 99.56, 99.78 and 99.85 without.
To hold, this guest needs calls that are 7 µs cheaper still. A slice also has no other replica for a read to move to, as a fleet has.

## Wrong guesses

- **That long turns were the cause.** One ranking run in a hundred takes over 500 µs, and confines its method for a moment. Taking that rule out changed nothing.
- **That the first version scheduled better.** It took lanes over after the same times. Its calls were about 7 µs cheaper, it admitted up to 800 µs, and it refused what we defer.
