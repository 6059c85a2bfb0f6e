# A dead caller's reads keep running

**How it showed.** Ten seconds after a caller was killed, a new process on its machine still had its large reads refused.

**Who found it.** An independent model's test.

**Cause.** A server freed what a silent caller held, except for requests that were running. Those stayed charged to the machine until their deadlines.

**Fix.** A running read is given up too. A caller that was only cut off is told so, and sends it again.

**Test.** `a_dead_callers_running_reads_are_given_up_and_its_writes_are_not`.

**Cost.** A slow read runs again after a cut of over 2 s.
