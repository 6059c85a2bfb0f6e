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

## Where it stands

`oncue bench workloads/overload.toml --on sim --servers 32`, whole pages as a share of the normal rate:

| before | the first 100 ms | the rest of the overload | from 200 ms after it |
|---|---|---|---|
| 99% | 16% | **78%**, and the aim is 80% | 98% |

What is lost: the cheap services still answer pages that have been shed elsewhere, and each method finds its own
threshold, so a page is whole only above the highest. Pressure also takes about 100 ms to build.
