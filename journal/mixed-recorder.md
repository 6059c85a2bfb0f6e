# A recorder that mixes the features

**The problem.** The fault tests try each feature alone, and most bugs of `0be6ce6b` lay where two meet. The recorders that found those were thrown away.

**What it is.** `crates/cli/tests/cluster/mixed` runs the shipped servers, gateways and commands. A durable, a full, a flushed and a volatile cache each have a native client and two gateways, whose clients also write and flush with `noreply`.
In each round one fault strikes during a backup and restore, a drain and its undoing, or the adding of a cache. A restored copy is judged as a read that lasted as long as its backup.

**Options.**

- To put it among `lab/faults`' tests. Those run a node of their own, which has no commands. So it lives beside the command, and takes its doors and crew from `lab/faults`, and its checkers from `crates/history`.
- To judge by versions. A gateway tells none, and a restore changes them. It judges by time and by each client's order, and `check_misses` adds that a durable key is missing only if something could have erased it.

One of its clusters has a recorder without data, and power cuts after which one server is drained as dead and later returns.

**What it does not see.** It cuts no network and fills no disk, as `lab/faults` does. Its values do not expire. It lets a flush be 2 s late, so that a loaded machine does not fail it.

**What it found.** Its first three runs found two ways in which a cache that had just been added stayed stopped: [a volatile one](bugs/a-half-added-volatile-cache-never-forms.md) after two restarts, and [a durable one](bugs/an-empty-recorder-passes-for-a-new-one.md) after a power cut.
