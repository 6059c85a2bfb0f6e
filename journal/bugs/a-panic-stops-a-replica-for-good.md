# A panic stops a replica for good

**How it showed.** A panic in a replica, as when Raft's library meets a message that breaks its rules, stopped that replica until somebody restarted its server.

**Who found it.** The review of `98c567c`.

**Cause.** The engine caught the panic and dropped the replica, and nothing started it again.

**Fix.** Within a second the server waits for the replica's writes to the disk, and loads it again. To the shard that is a restart with a proof. Exiting would have let one bad message stop all of a server's shards.
A server that cannot load the replica does exit, as it would at a start.

**Test.** `a_replica_that_panics_starts_again_from_its_disk`.

**Cost.** One more idle thread.
