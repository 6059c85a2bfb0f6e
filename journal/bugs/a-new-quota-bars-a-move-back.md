# A new quota bars a move back

**How it showed.** The map moved to another home in etcd, and `cache quota` changed it there. A move back then failed, also when repeated: "this copy has a higher version than etcd's, but lacks what etcd knows of the cache default". The second home stayed open, and nothing was lost.

**Who found it.** A model that tested interrupted moves, on real processes. It takes no interruption.

**Cause.** A closed home keeps its last map, and `check_follows` holds the returning one against that. A quota has no version of its own. So unless the later map also knows more of a shard's moves or epochs, another quota looks like a stale copy whose version was raised by hand.

**Fix.** A closed home's quotas give way to those of the home that the map is leaving, if that has a later version. The returning copy is still held against those, so a stale one is refused as before. If the home that it leaves is empty or does not answer, nothing vouches for the new quota, and the check is as it was.

**Test.** `the_map_moves_back_after_a_change_of_a_quota`.

**Cost.** None.
