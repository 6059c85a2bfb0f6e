# An interrupted `use-etcd` carries no map

**How it showed.** The command was interrupted between closing the old etcd and writing the new. Its repeat was refused, or, with the servers off, stored version 4 of 6, and no shard started.

**Who found it.** A model that tested upgrades and moves of the map, on real processes.

**Cause.** An etcd that was closed already counted as having nothing to carry.

**Fix.** One that was closed towards this very home is carried from, unless the new home has the map open.

**Test.** `an_interrupted_move_carries_the_latest_map_when_it_is_run_again`.

**Cost.** None.
