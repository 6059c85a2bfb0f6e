# Timers outlived their pages

**How it showed.** After 65,536 pages with a far `until`, an idle host ended the next one's wait at once. An attached service was declined
after about 30,000 requests, and a replaced version stayed until its last deadline.

**Who found it.** The review of `98c567c`.

**Cause.** Nothing removed the timer of `until`. Until it rang it held a place in its lane, and for an attached service a place at both ends
and its answered request.

**Fix.** A timer has a ticket, as a call has, and is cancelled when its wait ends or is dropped.

**Test.** `pages_that_have_ended_leave_room_for_the_timers_of_others`, `pages_that_have_ended_take_no_room_from_later_ones` and
`an_old_version_returns_once_its_last_page_is_answered`.

**Cost.** One more message to a lane for each wait that ends early. Not measured.
