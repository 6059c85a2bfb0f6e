# A new leader begins a snapshot again

**How it showed.** A shard's leader is unseated more often than one snapshot takes to send. The replica that needs it never catches up until that ends. The other two go on.

**Cause.** A snapshot is a frozen copy of one leader's state, in the order of that replica's own table, and is dropped with the lead.

**Fix.** Open. [Handovers now wait for a catch-up](a-replica-never-catches-up.md), which leaves only leaders that fail. No other replica can go on with the copy: it has no state at that index, and its keys are in another order.
The former leader could finish it if it is alive, but then its successor must keep the log from an index that it was never told of, and the follower must install what a former term sent. That was designed this far, and not built.

**Test.** `a_replica_catches_up_while_its_leaders_keep_being_unseated`, which is expected to fail.

**Cost.** None yet.
