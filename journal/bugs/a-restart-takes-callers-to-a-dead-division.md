# A restart took every caller to a dead division

**How it showed.** The host of a waiting division was killed. Two seconds later an old host, its shard's only replica, was drained and started again. All reads failed for 36 to 44 s.

**Who found it.** A model that tested the connectors, and had not written them.

**Cause.** The host that withdrew moved the callers on the word of keys, which outlive their hosts by 20 s.

**Fix.** Every change begins with a roll call in the key `shards`. Waiting hosts hear it through their watch, and write their keys again at once. Only keys that are newer than the roll call count, and the host whose answer makes a division whole writes the change. The roll call ends if the gap closes. A host that withdraws waits up to half a second for the outcome.

**Options that were turned down.** To let any host of the new division write the change shows that one lives, and not that each shard has one. To leave it to their next renewal would fail reads for 3 s in every ordinary change. A lease's remaining time does not show a death of 2 s ago.

**Test.** `a_restart_takes_no_caller_to_a_division_that_has_a_dead_host`.

**Cost.** At a change, each waiting host writes its key and lists the service's keys twice. Not measured. New hosts that cannot reach etcd get no callers until they can. Hosts of `0be6ce6b` answer no roll call, so a division of those is taken up only by their own, slower rule.
