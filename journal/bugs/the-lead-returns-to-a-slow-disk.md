# The lead kept returning to a slow disk

**How it showed.** With flushes of 300 ms on one server and five writes a second, three shards held 14 to 16 elections in 25 s.

**Who found it.** A model that tested `0be6ce6b` on real processes.

**Cause.** A disk counted as slow only during a flush. Between two, the first replica seemed well, and got the lead back.

**Fix.** For 5 s after a slow flush of any of its replicas, a server asks not to be given the lead, by the flag that it already sets while it catches up. Waiting for a fast flush instead would keep the lead from an idle shard for good.

**Test.** `the_lead_stays_away_from_a_slow_disk_until_that_is_well_again`.

**Cost.** After one slow flush, the lead returns 5 s later. A server that gets under one write in 5 s is still tried again after each.
