# An idle connection kept a writer for each shard

**How it showed.** 300 idle connections that had each sent one long `gat` held 316 MiB, where 21 are allowed. One write to each of 30 shards already passed a connection's 16 KiB.

**Who found it.** The review of `98c567c`.

**Cause.** A session had a slot for every shard, and a writer there for good, whose queue kept its largest size.

**Fix.** A writer lives only while it has a write. A new name for each writer would let a write overtake one that had timed out, and would fill the shards' tables of clients.
So all of a session's writers have one name, and take their sequence numbers on from one counter. An idle session is the same size with any number of shards.

**Test.** `idle_connections_keep_nothing_of_their_writes`.

**Cost.** A write to a shard at which its session has none open makes a writer: two allocations and a lock more. It was not measured alone.
