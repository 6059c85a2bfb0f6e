# A failed move delays followers

**How it showed.** `use-etcd` failed on a full etcd, and opened the old one again. The next `cache add` took 30 s.

**Who found it.** A model that tested upgrades and moves of the map, on real processes.

**Cause.** Followers watched only the new etcd, until that watch was due for renewal.

**Fix.** They [watch a new home only once it has the map](../one-home.md). Until then they ask both, as they do an etcd that is down.

**Test.** `a_follower_notices_that_a_move_was_undone`.

**Cost.** A follower that looks in the middle of a move logs a warning, and rests for up to half a second at first.
