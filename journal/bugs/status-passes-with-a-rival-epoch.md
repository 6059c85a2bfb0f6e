# `shard status` passes with a map whose clients are all refused

**How it showed.** `shard trust --force` was run twice at once, on two copies of a map's file. Both took the same number for their epoch. With the loser's file handed out, every client was refused, and `shard status` showed all to be well.

**Who found it.** Not recorded.

**Cause.** A replica refuses a client that names another epoch, and has no problem of its own. Nothing held the operator's map against it.

**Fix.** `shard status` does, and says to use the other copy. Two copies of a file cannot keep each other from taking a number; one file, or etcd, does.

**Test.** `a_map_that_another_trust_has_changed_is_named_by_the_status`.

**Cost.** None.
