# A write waits for another connection's request

This was a regression from `67ca83f`.

**How it showed.** 32 connections that each waited for one `set` saved 12% fewer a second than on `67ca83f`. On a machine at a load of 110 to 135, where a write took about 12 ms, three runs of 3 s in turn gave:

| | saved a second | failed |
|---|---|---|
| `67ca83f` | 4,048, 2,583 and 2,575 | 1, 43 and 12 |
| one writer for each shard | 3,984, 2,512 and 2,407 | 125, 275 and 363 |
| that, with [the window](../bulk-loads.md), which these clients never meet | 2,429, 2,416 and 2,490 | 292, 368 and 314 |

Beside 8 loaders of small values, which keep every shard's writer busy, 25 to 71% of a lone client's `set`s failed on that machine.

**Who found it.** Not recorded. It came with [the retrying of `noreply` writes](../gateway-retries.md).

**Cause.** All of a gateway's connections share one writer for each shard, which keeps their writes to a key in order. A writer has one request in flight. So a write that finds one waits for its flush, and then for its own.
That is from reading the code, and was not traced.

**Fix.** While fewer than four writes are under way at a shard, another takes a [bypass](../gateway-retries.md#bypasses) and goes at once.

**Test.** `connections_that_share_a_writer_save_as_much_as_separate_sessions`, which compares rates and so is run by hand. `a_lone_write_passes_the_request_that_is_under_way` and `so_do_writes_that_pass_the_request_that_is_under_way` are simulated.

**Cost.** A light load makes more requests. A write that finds a larger request, as beside a loader, or a server that has a queue, still waits for that one request.
