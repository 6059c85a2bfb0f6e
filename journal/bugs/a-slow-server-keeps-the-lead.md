# A server whose inbound link is full keeps the shards that it leads

**This is open.**

**How it shows.** While one server's link was slower than the writes, those to the shards that it led were slow or failed. A dead server would have cost less.

**Who found it.** A model, as it mended [the memory that a slow follower takes](a-slow-follower-takes-down-its-leaders.md).

**Cause.** Its followers' answers wait in that link's queue. It keeps the lead for as long as they take under 800 ms, and its own messages leave at once, so no follower misses it.

**What is left to try.** Have a leader hand over when both followers' answers stay late, and keep the lead from returning to it. That must tell a queue from a long path, which is allowed. It has not been tried.

**Test.** `a_leader_whose_inbound_link_has_a_standing_queue_hands_over` is expected to fail.
