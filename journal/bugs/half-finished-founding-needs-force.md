# A founding that failed half way needed `--force`, and one that founded nothing could succeed

**How it showed.** If a server died after `found` had changed the map, the next `found` said that the shards "were founded before", and asked for the
flag that gives up saved writes. And an empty shard that a server knew to have moved was counted as "founded already", with status 0.

**Who found it.** The review of `98c567c`.

**Cause.** The map was changed first. A map with an epoch over empty disks is also what three lost disks look like.

**Fix.** A new shard is formed first, and the map is changed last. No server answers a client until its map has the epoch, so nothing is saved in
between. `found` takes up an epoch that a replica has begun and no map names, and succeeds only once every shard is founded.

**Test.** `a_founding_whose_first_server_died_before_the_shard_formed_needs_no_force`, `a_founding_that_ended_before_it_changed_the_map_*` and
`founding_fails_for_an_empty_shard_that_is_known_to_have_moved`.

**Cost.** `found` now waits for each shard's first election. Not measured. If the first server also loses its *disk* half way, it still takes `--force`.
