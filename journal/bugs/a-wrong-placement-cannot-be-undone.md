# A server took a map that simply put a shard on it, and then refused the right one

**How it showed.** A shard's list of servers was edited by hand. Its three servers refused that map, and the fourth took it. Once the edit was undone, the fourth refused every map, and did not start until its whole folder was wiped. In a shard that had ever been asked to move, the three took the edit too, and the one that it left out set its replica aside.

**Who found it.** A tester of the operator's tools. The author found the part about shards that have moved, while mending it.

**Cause.** A replica could go only if a roster ruled it out, and none ever would rule this one out. And any roster after the first was believed, even one with other members at the same version.

**Fix.** A replica that has never had an epoch, an entry or a snapshot has nothing to lose, and any map may take it away. Any other refuses a roster whose members have changed and whose version has not.

**Test.** `a_map_that_simply_puts_a_shard_elsewhere_is_refused_by_its_servers_and_can_be_undone`.

**Cost.** None measured. The fourth server still takes the wrong map, since it cannot tell that from a lost disk, and fails `/ready` until the edit is undone.
