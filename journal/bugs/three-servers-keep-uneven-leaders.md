# Three servers keep uneven shares of the leaders

**This is open.**

**How it shows.** Draining one of four servers left the others with 10, 10 and 20 leaders, and `cluster add` did not even them out. The manual allows a quarter from the mean, and this is half.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** A shard's preferred leader changes only when a replica moves, and among three servers none can.

**What is left to try.** Reorder a shard's replicas in place. That has not been tried.

**Test.** `leaders_are_even_after_shrinking_from_four_servers_to_three` is expected to fail.
