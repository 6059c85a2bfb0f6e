# A step of the wall clock misjudged the waits of what was in the socket

**How it showed.** In a test only. After a step back, a datagram that had waited 20 ms counted as new, so its handler started late. After a step forward it counted as far too old.

**Who found it.** The review of `98c567c`.

**Cause.** The kernel stamps arrivals with the wall clock, and a core took the stamp from that clock's present reading.

**Fix.** Each socket, and each ring of the direct path, remembers both clocks from when it was last found empty. A datagram came between then and now, so of the wall clock as it was and as it is, the one that puts it there is believed.
That is exact for a step that is longer than that gap. If both fit, the older time is taken. A stamp that neither explains counts as late.

**Test.** `a_datagram_is_no_younger_for_a_step_back_of_the_wall_clock`, `a_wait_is_exact_on_either_side_of_a_step_either_way`, `a_step_too_short_to_place_makes_no_wait_shorter` and `a_datagram_between_two_long_steps_counts_as_late`. None steps the machine's own clock.

**Cost.** Two more readings of the clock for each look at a socket or a ring. Not measured.
