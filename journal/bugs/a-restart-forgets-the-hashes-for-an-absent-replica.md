# A restart forgets the hashes for an absent replica

**How it showed.** In the simulation, a sound follower was cut off in the middle of writes, and the other two restarted in turn while it was away. In 8 runs of 30 it set its whole data aside
when it came back, in a copy that only an operator deletes. In the same way the third followed two restored images that had restarted, and its saved writes left the shard.

**Who found it.** Not recorded.

**Cause.** A replica may have applied a little more than its mark says, and only the hash of that very entry tells it from a fork. The others kept those hashes in memory alone.

**Fix.** A snapshot carries them, so they outlast a restart and reach a replica that is filled meanwhile.

**Test.** `a_sound_replica_sets_nothing_aside_after_the_others_have_restarted` and `restored_images_that_have_restarted_since_are_not_followed`.

**Cost.** While a replica is away, a snapshot has up to 16,384 more hashes for it, with their indices. Speed was not measured.
