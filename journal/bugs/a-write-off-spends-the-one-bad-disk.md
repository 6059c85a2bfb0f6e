# A write-off spends a shard's one bad disk

This is open.

**How it shows.** One replica has missed a write. A second comes back on a disk from before it. The third, which alone has the write, is silent and is [written off](../dead-machines.md). The first two then go on without the write, unless a recorder has it.

**Who found it.** A model that read the journal for faults that the known issues lacked.

**Cause.** A write-off counts as an empty disk, which is the one bad disk that a shard can bear.

**What was tried.** A command now [asks the server's peers](a-cut-off-caller-takes-a-server-for-dead.md), so it writes off no server that they hear. That does not help if the server is really down. The two that are left then have the same disks and hear the same as in a history without the write, in which they must go on. A flag on the command would only repeat the operator's word.

**Test.** `one_old_disk_beside_a_server_that_is_written_off_loses_no_write`.
