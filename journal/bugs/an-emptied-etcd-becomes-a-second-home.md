# An emptied etcd becomes a second home

**How it showed.** The old etcd came back empty, just before or after `use-etcd`, and a steward refilled it. A pair that was then overruled acknowledged 31 writes of 31. In another run a repair went there, and no key could be read after a power cut.

**Who found it.** A model that tested upgrades and moves of the map, on real processes.

**Cause.** The command left no mark in an empty etcd, and a steward forgot a mark that it had seen.

**Fix.** The command closes an empty etcd too. A process [refills none that it knows the map to have left](../one-home.md).

**Test.** `a_home_that_was_empty_when_the_map_left_is_not_refilled`, `a_home_that_is_emptied_after_the_map_has_left_is_not_refilled`.

**Cost.** If a move from an empty etcd fails, that stays closed until the move is repeated, or its key is deleted. A steward whose file has other endpoints refills nothing until it has followed them or restarted.
