# A read that a copy passes on leaves its zone

**This is open.**

**How it shows.** Six servers in three zones had six copies, and a gateway named its zone. After every 20 reads its client set a key and read it back. Only 43 to 47% of the replies' bytes came from that zone, against 94% with three copies.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** A copy passes on the read that follows a write, and the shard is then read from its voters for up to a second. Only the route of a read's first call has near servers, so in that of the voters all three are alike.

**What is left to try.** Make the zone's voter near in every route that has it. That has not been tried.

**Test.** `a_read_that_a_copy_passes_on_stays_in_its_zone` is expected to fail.
