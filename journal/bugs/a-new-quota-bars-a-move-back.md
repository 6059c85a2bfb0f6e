# A new quota bars a move back

It is open.

**How it showed.** The map moved to another home in etcd, and `cache quota` changed it there. A move back then failed, also when repeated: "this copy has a higher version than etcd's, but lacks what etcd knows of the cache default". The second home stayed open, and nothing was lost.

**Who found it.** A model that tested interrupted moves, on real processes. It takes no interruption.

**Cause.** A closed home keeps its last map, and `check_follows` holds the returning one against that. A quota has no version of its own. So unless the later map also knows more of a shard's moves or epochs, another quota looks like a stale copy whose version was raised by hand.

**Fix.** None has been built. The check could pass over quotas when the map comes from an open home to a closed one.
An operator can choose a new key, or delete the closed one. That also deletes its pointer to the present home, so [every process should have the present file](a-process-can-miss-a-move.md) first.

**Test.** `the_map_moves_back_after_a_change_of_a_quota` is expected to fail. It passes if the closed key is deleted before the move back.
