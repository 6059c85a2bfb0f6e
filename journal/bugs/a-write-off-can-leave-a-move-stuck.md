# A write-off could leave a shard waiting for the dead server

**How it showed.** Seed 3006243682 of the search with [write-offs](../dead-machines.md), which was one of 600. A server died during a move, others crashed, the dead one was written off, and the move was called off. The shard did not go on. Both remaining replicas had whole disks. One said that it waited for the map, and the other that it was catching up. Nothing was answered wrongly.

**Cause.** We had guessed at the move's last entry, but the move played no part. A replica that hears only one peer, or stops cleanly, names that peer on its disk. Its next start is then [listed](../confirming-a-start.md) only on that peer's answer, and no other answer counts before it is listed. Here the named peer was the dead server. The write-off took it off the list of those that must answer, and left that first step waiting for it.

**Fix.** A disk that names a server which is written off and silent lists its start on any peer's answer, as one does that names a former member. That can only drop an older start from the list, so it lets no peer vouch that could not before.

**Tests.** `a_shard_goes_on_when_a_server_that_died_in_its_move_is_written_off` is the seed. `a_start_whose_disk_names_only_the_written_off_server_is_confirmed_by_the_other` has the cause alone.

**Cost.** None.
