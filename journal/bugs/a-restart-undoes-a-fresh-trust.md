# A restart just after `trust` needs a second `trust`

**This is open.**

**How it shows.** `trust` succeeds, and the trusted server restarts before it has filled another replica. The shard stops again, and says that the other two disks were empty or damaged. A second `trust` of the same server brings it back, and gives up nothing more. `trust` of a peer that is behind is declined.

**Who found it.** A model that tested the promises on real processes.

**Cause.** The leave to be elected beside two lost disks is kept in memory only. A replica that joins the epoch counts as a lost disk until it has caught up. So the restarted one sees two lost disks, as it would if the two had been filled, had saved writes without it, and had lost them.

**Options that were turned down.** None was built.
- To save the choice on disk until a peer is filled. A copy of the folder from that time would hold the choice too. Put back beside two empty disks, it could give up later writes with no operator's word. A restart is also the documented way to take a choice back.
- To have `trust` wait until a peer is filled, and choose again by itself. A fill can take minutes, and a second choice needs the operator's consent if the shard has gone on meanwhile.

**What is left to try.** A saved choice could count only with the proof that the disk is current. That would cover a restart but no reboot, and needs another way to take a choice back.

**Test.** `a_chosen_replica_that_restarts_while_it_fills_its_peers_needs_no_second_choice` is expected to fail. Its first round, in which the peers are filled before the restart, passes.
