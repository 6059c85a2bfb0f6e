# A few calls lagged after a lossy outage

**How it showed.** Seed 3006244211 of the swarm. A quiet caller starts 1,000 calls of 2,000 bytes, with a minute each, while half of the datagrams are lost. All six replicas are then cut off for 0.6 s. Two calls were answered 3 s after the faults had ended, where 2.5 s is allowed. It was one seed of 600.

**Cause.** We had suspected [congestion control](../congestion-control.md), which played no part. The loss had left one server more gaps than it remembers, so it could only refuse some dozens of attempts as forgotten. It sent at most eight such refusals in one send. The calls had started together, so their probes came together, once a second, and each second ended only a few of them.

**Fix.** Refusals as forgotten are owed in a set of bits, as [those for a full table](writes-beyond-a-full-table-time-out.md) are, so each probe is answered. A first contact, whose source may be forged, still draws at most eight.

**Test.** `a_quiet_callers_thousand_calls_end_soon_after_loss_and_a_partition`.

**Cost.** 24 bytes for each session, and up to 128 words while refusals wait for their send.
