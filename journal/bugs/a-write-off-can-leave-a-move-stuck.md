# A write-off can leave a move stuck

This is open.

**How it showed.** Seed 3006243682 of the search with [write-offs](../dead-machines.md), which was one of 600. A server died during a move, others crashed, the dead one was written off, and the move was called off. The shard did not go on. Both remaining replicas had whole disks, and an entry that they had not applied. One said that it waited for the map, and the other that it was catching up. Nothing was answered wrongly.

**Cause.** Not traced. The last entry may be the move's, which the map had called off by then. Neither starting the dead server nor `trust` was tried on this seed.

**Test.** `a_shard_goes_on_when_a_server_that_died_in_its_move_is_written_off`.
