# A write was cut in half when its host went

**How it showed.** A write took 10 from one account, awaited, and added 10 to another. Meanwhile its attached service was paused for 1.5 s, or its host restarted. The same process attached again, and said from then on that the accounts held 90 of 100.

**Who found it.** A model that tested the connectors of `0be6ce6b`. Looking for the same mistake found it in a linked service whose `Host` is dropped, as after a drain that reaches its limit.

**Cause.** A waiting handler belonged to its session or its host, and was dropped with that, whether it was a read or a write.

**Fix.** Both keep a handler in a `Begun`. If that is dropped with an unfinished write, it gives the write to tokio, so no way of ending needs code of its own. `serve` waits for those writes, and says so in the log. Before it fails it waits for 10 s at most, since they may depend on a handler that hangs.
New writes are refused while 65,536 such writes are left.

**Options that were turned down.** To carry the writes into the next session would need a new message, and stop them while there is no host. To exit at each detachment would lose the process's state.
A plain tokio task would keep a write that nothing can wake, and so its process, for ever.

**Test.** `an_attached_write_runs_to_its_end_without_its_host_before_serve_returns`, `a_linked_write_runs_to_its_end_after_its_host_is_dropped`.

**Cost.** One more shared count for each async write, not measured. The rest of such a write is outside its service's share. An old version with a write that never ends stays until it is killed, where it used to exit after 61 s. A hung service can take 10 s longer to exit.
