# A recorder of the last release gives warrants

**How it showed.** After `trust`, a recorder of `0be6ce6b` got a new disk and an old file, while etcd was down. The overruled pair acknowledged 31 writes of 31.

**Who found it.** A model that tested upgrades and moves of the map, on real processes.

**Cause.** That release does not say of which shards it is unsure, and its silence was read as none.

**Fix.** The list is now optional. With the map in etcd, an answer without it is no warrant. With a map file it still is, since no other outsider could end a pair's wait after a pause.

**Test.** `an_answer_of_0d5881fc_warrants_only_the_shards_that_it_is_sure_of`. No server older than that may now run in the cluster, so the rule for one has gone with its test.

**Cost.** While its recorders are of the last release, an upgraded pair needs etcd. `can-stop` heeds that.
