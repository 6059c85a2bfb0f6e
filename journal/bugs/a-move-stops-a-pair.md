# `use-etcd` stops a pair

**How it showed.** A pair served on etcd's word, beside two dead servers. It stopped 3 s after `use-etcd`, although both etcds answered.

**Who found it.** A model that tested upgrades and moves of the map, on real processes.

**Cause.** Warrants were asked of the etcd that the process had started with, and a closed one gives none.

**Fix.** [A process has one home](../one-home.md), which follows the map.

**Test.** `a_pair_takes_its_warrants_from_the_maps_new_home`.

**Cost.** None. Such a pair still stops while an interrupted move leaves the map without a home.
