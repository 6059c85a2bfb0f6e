# Shedding whole pages

Every figure here is simulated, and of one run.

## The problem

At twice the load half of the work must go. If servers refuse calls at random, every page has a hole: with 150
ranking calls a page, losing even 2% of them leaves one page in 20 whole. And a refusal costs a send.

So each caller keeps a **pressure** for each method. Long waits and refusals raise it, short waits lower it,
and the caller itself refuses the pages whose priority is under it. It is for each method, not for the whole
caller, because a flood of one service must not cost the others their calls.

## Tuning it

`hot-cpu` on 32 servers, for 0.3 s. Normal load offers 1,600 pages in 100 ms, so the aim at twice that is 1,280.
The middle column is the last two tenths of a second at twice the load.

| aims at a wait of | follows | also | whole pages, overloaded | calls shed at normal load |
|---|---|---|---|---|
| 0.35 ms | each report | no deflection | 1,027, 976 | 1,900 |
| 0.5 ms | each report | | 890, 789 | 0 |
| 0.35 ms | each report | | 1,159, 1,059 | 0 |
| 0.25 ms | each report | | 1,183, 1,122 | 5,840 |
| 0.18 ms | each report | | 1,106, 951 | 53,290 |
| 0.35 ms | the mean of 17 | | 1,140, 1,050 | 0 |
| 0.28 ms | the mean of 17 | | 1,286, 1,206 | 0 |
| 0.23 ms | the mean of 50 | moves on credit | 1,300, 1,307 | 4,360 |
| **0.28 ms** | **the mean of 50** | **moves on credit** | 1,284, 1,326 | 80 |

- A higher aim keeps the cores busier and serves *fewer* whole pages. Queues then reach the point of refusal,
  and those refusals are random. A lower aim sheds in a healthy fleet.
- Each report was weighed by the time since the last. A page's reports come together, so the first, which is the
  best, stood for them all. A mean lets the aim come down without shedding at normal load.
- "Moves on credit" lets a refused call try another replica out of the budget for [deflections](herding.md), and
  ahead of them. The first tenth of an overload gained most: 560 whole pages became 899.

A wrong guess: we thought that granting just in time left cores idle. Granting 500 µs early, or at once, changed
calls within 2 ms by less than 0.1 point. The likelier cause is that 32 servers feel every burst of pages.

## One threshold for all that are overloaded

That served 77% of the normal rate of whole pages, short of 80%. The cores were busy, but with pages that had holes.
Each method found its own threshold, and over the whole run `feed-rank` lost 41% of its calls while `people-rank`
lost 25% and `spam-filter` 7%. Fair shares *protect* the work of pages that are already lost.

- *One pressure for the whole caller.* Not built: a flood of one service would cost its neighbours their calls.
- *Shed everything once two methods are overloaded.* Not built, for the same reason with two floods.
- *Methods that are overloaded themselves follow the highest.* Chosen. A service within its guarantee never has
  pressure, so it never joins. One that follows soon has none either, so it stays joined for half a second.

`oncue bench workloads/overload.toml --on sim --servers 32`, whole pages as a share of the normal rate:

| | before | the first 100 ms | the rest of the overload | from 200 ms after it |
|---|---|---|---|---|
| each method alone | 100% | 8% | 77% | 97% |
| **together** (another seed) | 99% | 25% | **88%** | 100% |

Pressure that builds twice as fast raised the first tenth of a shorter run from 23 to 55%, and lowered the rest from
97 to 93%. We kept the slower, which is further from shedding in a healthy fleet.

What is lost: the caches still answer pages that have been shed, and pressure takes about 100 ms to build. And when
the half second ends, the followers find their overload again: one tenth fell to 62%.

## One very hot key

On 32 servers at 70% of `peak`, a tenth of `graph`'s calls went to one key, and the other services fell to 95.9%.
Its replicas' outgoing links were full of *granted* bytes, which nobody counted, since each caller grants as if it had
the link to itself. Responses now wait for the link in the server, and the others hold 99.99% even with half of
`graph` on one key.

A key of a steady 4 KB, at 7 Gbit/s for each replica, still cost the other caches 3 to 4% of their calls. We blamed the
servers' order, and put the service with most of the bytes last: no change. But only services with large responses were
hurt, and on every server. The hot calls waited for milliseconds while they held their *callers'* budgets for
responses, and the other calls were held behind them. A call that is told `Delayed` now gives its share back, and the
worst neighbour has 99.93%. That case is the test.
