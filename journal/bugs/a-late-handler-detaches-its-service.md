# A handler that woke late had its healthy service detached

**How it showed.** A read awaited something until 1.3 s after its deadline, and then computed for 1 ms. Its attached service was detached, and 15 to 24 open writes were dropped half done, with seconds of their time left.

**Who found it.** A tester of the clients and connectors, on real processes.

**Cause.** A paused turn counted as a hang by the time since its deadline, however short the turn had been.

**Fix.** That time counts from the deadline or the turn's start, whichever is later.

**Test.** `a_handler_that_wakes_long_after_its_deadline_does_not_have_it_detached`.

**Cost.** A handler that wakes late and then spins is detached a hang limit later.
