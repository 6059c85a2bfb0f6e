# A failed `cache add` blocked repair, draining, backups and restarts

**How it showed.** Beside a dead server it left an unfounded cache in the map, whose replicas never left that server.

**Who found it.** An independent model's test.

**Cause.** It changed the map before it asked the servers, and only a leader can agree to a move.

**Fix.** It asks first. Since a server can still die in between, a steward places a cache that has never served again, by a roster whose members are all new. Backups and `can-stop` pass over such a cache. The servers must show that it has never served, since a map may be old.

**What was rejected.** Only changing the list of servers. A replica whose founding had begun would refuse that map.

**Test.** `a_server_that_dies_while_a_cache_is_added_holds_nothing_up`.

**Cost.** Most servers of each shard must answer. A server that alone had begun a founding may need an empty folder if it comes back.
