# Two orders of events aborted a host

**How it showed.** A read of eight replicas made a ninth attempt, and overflowed its list. And a probe that followed the cancellation of a
call to an unknown method panicked.

**Who found it.** The review of `98c567c`.

**Cause.** The first looked twice at routes that lanes share, and another lane could mark the last untried one silent in between. The second
asked for the cost of a method that there was not.

**Fix.** The replica that was chosen is checked against those that are left out. A request without a method has a latest start, which is its
deadline.

**Test.** `a_read_of_eight_replicas_may_be_hedged_while_another_lane_hears_from_them` and
`a_probe_may_follow_the_cancellation_of_a_call_to_an_unknown_method`.

**Cost.** None.
