# The map cannot move back to a former etcd once a recorder has changed

**How it showed.** A recorder was removed while the map was in a second etcd. `use-etcd` for the first then said that the latest map lacked what etcd knew of that server.

**Who found it.** A model that wrote none of the code, on real processes of `78e0a44b`.

**Cause.** Only a moved shard showed which of two maps with other servers was the later, and a recorder has none.

**Fix.** The closed home's map is compared with the servers' states, as with the quotas, that the home which is being left has.

**Test.** `the_map_moves_back_after_a_recorder_was_drained_or_removed`.

**Cost.** None.
