# A link that is far slower than its setting wastes itself

**How it showed.** On a link of 10 Mbit/s, two writes of 1 MB need 1.7 s. Both failed after 10 s, when 12.5 MB had been sent. Three senders on 100 Mbit/s cost a sound machine 3 to 17% of its writes to the same server.
With a true `link_gbit` the two writes pass, and the sound machine lost 1 write of 315.

**Who found it.** A model that tested real processes on shaped links.

**Cause.** A probe makes a server ask again for all that it has granted and not had, with no back-off, although those bytes are only in the link's queue. Each window that arrives also ends its sender's probation, so that keeps taking grants.

**Fix.** A ping [serves as a fence](../congestion-control.md#slow-links), and nothing is sent again that may still be on its way.

**Test.** `large_writes_cross_a_link_that_is_far_slower_than_its_setting`, in which the caller had offered its link 137 MB, and `large_messages_use_most_of_a_slow_link_in_either_direction`.

**Cost.** A large response that has lost its last datagrams is repaired a round trip later. Grants and probation have not changed, and the cost to a neighbour has not been measured again.
