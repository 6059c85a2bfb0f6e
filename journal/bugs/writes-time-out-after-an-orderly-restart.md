# The first writes after an orderly restart timed out

**How it showed.** A server drained and started again. The writes that a caller next sent it ended at once as `Timeout`, although none had run.

**Who found it.** A model reported it as a lead, and another reproduced it in simulation.

**Cause.** They named the incarnation that had gone, and drew a `Reset`. Their caller could not tell that no copy had reached that one, although it had said that it was leaving.

**Fix.** Once a server has said `Leaving` and then nothing for 5 ms, a new write waits for the answer to a ping, as at a first contact. After a `Reset` it has not been sent, and goes to the new incarnation. If nobody answers it ends as `Busy`.

**An option that was turned down.** To close such a session would drop its last acknowledgements, for which the drain waits.

**Tests.** `the_first_writes_after_an_orderly_restart_are_answered` and `a_write_is_served_while_its_server_is_leaving_and_refused_once_that_has_left`.

**Cost.** One more round trip for a write to a server that is draining, unless that has just spoken. A lane that is behind answers the ping only once it has caught up.

**What it does not cover.** After a crash, or if every `Leaving` was lost, those writes still end as `Timeout`, [as documented](../../docs/protocol.md#sessions-and-incarnations).
