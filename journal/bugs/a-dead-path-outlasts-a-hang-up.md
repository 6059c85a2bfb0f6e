# A dead path outlasts a hang-up

This is open.

**How it showed.** After a hang-up, a connection's input lay unread for 2 s. A `noreply` write that came 15 s after that had been read was lost. It was shown against a scripted store, with a delay in place of the path.

**Who found it.** The model that made the gateway [wait for a window probe](a-hang-up-does-not-wait-for-a-window-probe.md), as what that fix leaves.

**Cause.** Once its hang-up has been acknowledged, the gateway takes silence for the client's having finished. The path can fail after that acknowledgement.

**What was tried.** That fix waits for one more probe, and is kept. No bounded wait is enough: a machine that has gone, and one whose path comes back just after the wait, send the gateway the same packets until then. A stop has to end, and a dead client's connection has to be freed.
A probe of the path before the close could narrow the case, or report it. That has not been built.

**Test.** `a_write_is_taken_after_a_hang_up_however_long_its_path_was_down` is expected to fail.
