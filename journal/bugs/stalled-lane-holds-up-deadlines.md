# A stalled lane holds up the deadlines of its calls

This is open.

**How it showed.** Outcomes of 50 to 94 ms on real machines, now and then. With a lane's lock held, a call does not end at all until it is released.

**Cause.** A call's deadline is a timer inside its lane. A core that the kernel stops in the middle of a step keeps that lane's lock, so no other core can fire it.

**Fix.** None has been tried. The plan is for whoever waits for the call to keep its deadline too.

**Test.** `a_call_ends_by_its_deadline_although_its_lane_has_stalled`.
