# A few calls lag after a lossy outage

This is open.

**How it showed.** Seed 3006244211 of the swarm. A quiet caller starts 1,000 calls of 2,000 bytes, with a minute each, while half of the datagrams are lost. All six replicas are then cut off for 0.6 s. Two calls were answered 3 s after the faults had ended, where 2.5 s is allowed. It was one seed of 600.

**Cause.** Not traced, and the seed was not run on an earlier commit. [Congestion control](../congestion-control.md) had just changed how patient calls wait, and when missing bytes are asked for again.

**Test.** `a_quiet_callers_thousand_calls_end_soon_after_loss_and_a_partition`.
