# `noreply` writes are dropped in silence

**How it showed.** With pymemcache's defaults, up to 12,026 of 100,000 deletes never ran on a healthy cluster, and nothing was raised. With two servers paused for 2 s, a connection lost 206 of 300 writes, and read their old values.
A gateway that got SIGTERM dropped whatever it had in flight.

**Who found it.** Models that tested the release as an operator would, on real processes.

**Cause.** A `noreply` write had the same 40 ms as any request, and its `busy` or `timeout` was only counted.
Each connection was also a client of its own, so nothing ordered a write that had timed out before those of the next connection, and pymemcache reconnects after every error.

**Fix.** Such a write is tried for a minute, and its connection is closed if that is not enough. All of a gateway's connections write as one client. A gateway finishes its writes before it stops.
[The journal](../gateway-retries.md) has the design and the figures.

**Test.** `noreply_writes_outlast_an_outage_and_hold_up_no_other_request`, `a_retried_write_lands_before_the_later_ones_of_other_connections`, and the others beside them.
`patient_writes_run_once_and_in_order_while_the_others_keep_their_deadlines` checks the writer against a shard that loses and delays requests.

**Cost.** A quarter of the pool may hold waiting writes. A client that keeps sending them to a shard that is away or full is in the end not read.
