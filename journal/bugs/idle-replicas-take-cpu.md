# An idle server with many replicas takes over 5% of a core

This is open.

**How it showed.** With four caches, each of [1,000 servers](../a-thousand-servers.md) held 120 replicas, and took 7 to 14% of a core while idle.

**Who found it.** That run, when it did not fit on one machine.

**Cause.** Each replica has a heartbeat of its own, so the cost grows with their number.

**What was tried.** [Keeping the snapshots' sizes](../engines.md#an-idle-server) made one thread cheaper, and hardly moved the total. One heartbeat for all the idle shards of a link has not been tried.

**Test.** `an_idle_server_of_120_replicas_takes_under_a_twentieth_of_a_core`.

**A profile,** on a machine with a load of 90, found 20% of a core: 9.5 on the two cores, which woke 870 times a second, 5 on the engine, 2.8 on its timers and 1 on the look at the disk. No function of ours had over 4.3% of that, so nothing short of fewer heartbeats will do.
