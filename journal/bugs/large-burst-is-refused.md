# A burst of large requests was refused although it had time

**How it showed.** Of 24 requests of 4 MB with 50 s to go, 7 were refused, with a text that blamed their deadline.

**Who found it.** The review of `98c567c`.

**Cause.** A request that its peer's share had no room for was refused at once, as *busy*.

**Fix.** It waits at its sender, outside the line, until bytes are freed. If none are by the last eighth of its timeout it is refused as
*full*, which callers see as `Refusal::Full`.

**Test.** `a_burst_of_the_largest_messages_is_served_if_its_deadline_is_far`,
`a_burst_that_is_larger_than_its_share_waits_for_room_and_is_served` and
`a_request_that_never_finds_room_is_refused_for_that_and_others_pass_it`.

**Cost.** A new reason on the wire, and a new variant of `Refusal`. A write to a service that is hung waits for most of its timeout, where
it might have gone to another replica.
