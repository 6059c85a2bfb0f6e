# A `can-stop` that failed undid one that had passed, and one that was polled blocked all others

**How it showed.** One operator was told that s0 could stop. Another asked about s0 and was told no. Then s1 passed too, within the ten seconds.
And a monitor that polled one server's `/can-stop` would have kept its neighbours from ever passing.

**Who found it.** Not recorded.

**Cause.** A server had one reservation, which any failure ended and any question renewed.

**Fix.** An asker gets a receipt, and undoes only its own renewal. A reservation is renewed for 30 s at most. Then the server fails until it has been free for 5 s.
A server that is silent is lost already, so a neighbour's reservation does not hold up its restart.

**Test.** `one_who_is_told_no_does_not_undo_the_yes_that_another_was_told`, `undoing_one_renewal_leaves_the_others` and
`a_server_that_is_polled_for_ever_leaves_its_neighbours_turns`.

**Cost.** A server that is polled fails for up to 15 s in every 45, and its neighbours pass only for 5 of those. Two failures that overlap can leave it reserved for ten seconds.
An asker that alone was cut off from a server [took it for dead](a-cut-off-caller-takes-a-server-for-dead.md).
