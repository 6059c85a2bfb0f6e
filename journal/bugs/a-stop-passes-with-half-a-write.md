# A stop passes with half a write in hand

**How it showed.** A client had sent half of a `noreply` value when its gateway was stopped. The gateway closed the connection after 1.6 s, and exited with 0.

**Who found it.** A model that tested the gateway.

**Cause.** A client that has been quiet for 250 ms counted as having finished, wherever it had stopped.

**Fix.** Such a connection counts as cut short, so the gateway exits with an error. So does one that has half a line, if it has sent `noreply` writes before.

**Test.** `a_stop_fails_if_it_leaves_half_of_a_noreply_write`.

**Cost.** None that is known.
