# A flood of large writes passed the gates

**How it showed.** Four servers shared two CPUs, and connections set values of 500 KB through two gateways. With 16 connections 15% timed out, and with more there were [elections](heartbeats-wait-behind-large-writes.md).
The author found it while measuring [floods on shared CPUs](flood-on-shared-cpus-times-out.md).

**Cause.** A gate could close no further than one place. Such a write takes about 20 ms of the servers' CPUs, so eight gates with one each are already too many.
The usher gave no turns, since it counts a write's time from its last byte. A gate did rest after a silence, but the next save ended that.
Meanwhile the engine sent back more than two writes for each that was saved, and each of those crossed the link again.

**Fix.** Once a large attempt has failed at a gate of one place, the gate [leaves a gap between them](../../docs/control.md#gates), which failures widen and saves narrow. Small writes have lines of their own, and pass.

FIGURES

In simulation, with 4, 8 and 16 callers, 0.7, 1.2 and 2.4% time out, where 2.2, 6.1 and 8.5% did. The promise is 0.4%, so [that part is still open](flood-on-shared-cpus-times-out.md).
Widening the gap after slow saves too gave fewer timeouts in simulation, but not on real hosts, and it would close the gate on a server that is only slow.
Having the cores take large writes into the engine ended its refusals, and made the campaigns several times as many.

**Test.** `callers_space_out_a_flood_of_large_writes_until_it_is_over`, `small_writes_pass_the_large_ones_that_their_gate_spaces_out`.

**Cost.** More are `Busy`, in place of the timeouts. A gap outlasts its flood by a few writes.
