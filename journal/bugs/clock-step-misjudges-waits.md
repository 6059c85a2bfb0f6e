# A step of the wall clock misjudges the waits of what is in the socket

This is open.

**How it showed.** In a test only. After a step back, a datagram that has waited 20 ms counts as new, so its handler starts late. After a step forward it counts as far too old.

**Cause.** The kernel stamps arrivals with the wall clock, and a core takes the stamp from that clock's present reading.

**Fix.** None has been tried. The plan is to notice that the two clocks have moved apart, and to treat what was queued across that as late.

**Test.** `a_datagram_is_no_younger_for_a_step_back_of_the_wall_clock`.
