# Reads stay on a server whose link is congested

**This is open.**

**How it shows.** One of six servers' links fell to 40 Mbit/s, and replication filled its queue. 12% of small reads failed for as long as that lasted, and about 20% among three servers, although each had two sound replicas. A queue of 42 ms failed 7%, and one of 10 ms none.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** A read is hedged only after its own server's round trip. Once that is over the timeout, no hedge is ever due. The server still answers, late, so it does not count as silent, and its chance of being chosen goes by its load.

**What is left to try.** Time a hedge by the best replica's round trip. Rank a server below the others if its round trip is over the time that a call has left. Neither has been tried.

**Test.** `a_read_leaves_a_replica_whose_round_trip_is_over_its_timeout` is expected to fail. It shows the missing hedge, and not the choice of a replica.
