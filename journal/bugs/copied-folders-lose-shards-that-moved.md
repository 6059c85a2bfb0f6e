# Copies of all folders did not give back shards that had moved

**How it showed.** With every folder put back under the present map, the servers set their replicas aside. The status said that the disks were empty, and its advice, `trust --force`, left 74 of 300 keys as misses.

**Who found it.** An independent model's test.

**Cause.** Nothing said that the map goes back too, and no command knew what was in `set-aside/`.

**Fix.** The manual has the steps, for a file and for etcd. Servers tell of their copies by the new method `set-aside`. The status names those that are ahead of a stopped shard, and `trust` and `found` decline while there is one, even with `--force`.

**What was rejected.** Refusing to start: one server cannot tell this from having been repaired away while it was down. Taking a copy back by itself: the shard may have saved later writes on disks that are only absent. Only naming the copy in the message without `--force`: the status advises the command with that flag.

**Test.** `folders_from_before_moves_are_not_given_up_and_come_back_with_their_map`.

**Cost.** One more thread in a server. After the loss of all of a shard's disks, an old copy must be exported and moved away before `found --force`. A server that is down, or runs the release before, tells of no copy.
