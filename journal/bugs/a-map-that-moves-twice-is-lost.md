# A running server lost a map that moved twice

**How it showed.** After two runs of `oncue cluster use-etcd` with no restart, servers took no further change, and logged nothing.

**Who found it.** An independent model, by reading. The test reproduced it.

**Cause.** A follower went to the home that its own had named, and watched that even once it was closed too.

**Fix.** It goes on from home to home, with its own login, for up to 16.

**Test.** `a_running_server_follows_a_map_that_moves_twice`.

**Cost.** None.
