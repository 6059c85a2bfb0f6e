# Calls that had failed kept room on their caller's link

**How it showed.** After five seconds of declined echoes of 1 MiB, another method's small reads were `Busy` for over six idle seconds.

**Who found it.** The review of `98c567c`.

**Cause.** Each call books the link's time for its response, and nothing gave that back. A call whose request is as large as its response is
never held, so the booking had no bound.

**Fix.** A refusal gives back what is left of its booking, and nothing is booked more than one largest message ahead of what may be held.

**Test.** `calls_that_were_refused_keep_no_room_on_their_callers_link`.

**Cost.** None is known.
