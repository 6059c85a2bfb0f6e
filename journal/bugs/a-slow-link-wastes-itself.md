# A link that is far slower than its setting wastes itself

This is open.

**How it shows.** On a link of 10 Mbit/s, two writes of 1 MB need 1.7 s. Both failed after 10 s, when 12.5 MB had been sent. Three senders on 100 Mbit/s cost a sound machine 3 to 17% of its writes to the same server.
With a true `link_gbit` the two writes pass, and the sound machine lost 1 write of 315.

**Who found it.** A model that tested real processes on shaped links.

**Cause.** This is from reading, and has not been traced. A probe makes a server ask again for all that it has granted and not had, with no back-off, although those bytes are only in the link's queue. Each window that arrives also ends its sender's probation, so that keeps taking grants.

**Fix.** None has been tried.

**Test.** `large_writes_cross_a_link_that_is_far_slower_than_its_setting`, in which the caller offers its link 137 MB. The cost to a neighbour has no test.
