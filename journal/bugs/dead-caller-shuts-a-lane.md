# A dead caller shut a lane

**How it showed.** A caller asked for 150 responses of 1 MiB and died. Five seconds later a call of 8 bytes from another machine was `Busy`.

**Who found it.** The review of `98c567c`.

**Cause.** Responses were held without a check, until their deadlines. Once they passed the lane's 128 MiB, nobody had a share.

**Fix.** Responses are held to their account's share. A read whose response has no room runs again when there is some. A write's spills into
a table of its own, which takes no room from other calls, and beyond that becomes an error which says that the write has run. A caller that
has calls open speaks every half second, and what one that has been silent for 2 s can have again is dropped. [The
protocol](../../docs/protocol.md#bounds) has the rules.

**Test.** `a_caller_that_dies_before_its_responses_gets_no_other_refused`, `what_a_dead_caller_held_is_freed_within_seconds`,
`the_responses_of_writes_may_go_far_beyond_their_share_and_take_none_of_a_neighbours` and
`a_write_whose_response_finds_no_room_at_all_is_said_to_have_run`.

**Cost.** Reads whose responses come to over 32 MiB at once, for one machine on one lane, may run twice. Writes whose responses come to over
288 MiB at once, which had no limit, lose the rest of them. A session with long calls sends two datagrams a second. None of that was
measured.
