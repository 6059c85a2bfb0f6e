# A stop passes with half a write in hand

**How it showed.** A client had sent half of a `noreply` value when its gateway was stopped. The gateway closed the connection after 1.6 s, and exited with 0.

**Who found it.** A model that tested the gateway.

**Cause.** A client that has been quiet for 250 ms counted as having finished, wherever it had stopped.

**Fix.** Such a connection counts as cut short, so the gateway exits with an error. So does one that has half a line or header that could be of such a write, if it has sent any before.

**What failed.** At first any half of a line counted, so half a `get` failed a stop. An independent model's test found that.

**Tests.** `a_stop_fails_if_it_leaves_half_of_a_noreply_write` and `a_stop_passes_if_it_leaves_only_half_of_a_read`.

**Cost.** None that is known.
