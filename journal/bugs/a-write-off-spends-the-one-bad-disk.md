# A write-off spends a shard's one bad disk

This is open. No rule can mend it while a drain ends the wait for a dead server.

**How it shows.** One replica has missed a write. A second comes back on a disk from before it. The third, which alone has the write, is silent and is [written off](../dead-machines.md). The first two then go on without the write, unless a recorder has it.

**Who found it.** A model that read the journal for faults that the known issues lacked.

**Cause.** A write-off counts as an empty disk, which is the one bad disk that a shard can bear.

**What was tried.** A command now [asks the server's peers](a-cut-off-caller-takes-a-server-for-dead.md), so it writes off no server that they hear. That does not help if the server is really down. A flag on the command would only repeat the operator's word.

Next, a write-off was ignored where neither a recorder nor etcd could check the other two disks. The marked test then passed. But three sound servers of which one does not boot after a power cut stayed stopped after its drain, which is the very case that write-offs are for. Their only way on was `trust`, which gives the same write up. So it was taken out.

**What no server can tell.** Take three servers with a map file.

1. The power fails for all three at noon. s2 never boots, and is written off.
2. s1 loses its power at noon, and the disk of s0 is copied in that instant. s0 and s2 save a write, and lose their power. s2 never boots, and is written off. s0 boots on the copy.

s0 and s1 have the same bytes in both, and nothing else runs. They are promised to serve in the first. Both disks that held the write are gone in the second, so a rule could at best stop the shard, and never bring the write back.

One could stop only if the log of s0 shows that s1 had been away. But s1 may be away from eleven in both histories, and the first is still a drain beside two whole disks.

With a recorder or etcd, the same two histories differ as soon as that has a record of the write. So only [the writes that no record has yet](three-servers-forget-what-only-two-knew.md#what-is-only-a-trade-off) are at risk there.

**Tests.** `one_old_disk_beside_a_server_that_is_written_off_loses_no_write` is expected to fail. `among_three_servers_two_whole_disks_go_on_beside_a_server_that_is_written_off` is the first history, and refuted the attempt.
