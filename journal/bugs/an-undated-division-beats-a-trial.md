# A whole division without a date beats a trial

**Mended.** Now [an operator sets the shard count](../shard-count.md), and that outranks any key that an earlier release makes: `a_whole_newcomer_of_an_earlier_release_overrules_no_count_that_was_set`. The rest of this page is of `0d5881fc`, whose mechanism has gone with its tests.

**How it shows.** A division has been whole for under 20 s when etcd loses its keys. Hosts of `0be6ce6b` make the key `shards` anew for another whole division. The first division's hosts give way, and callers change their number of shards.

**Who found it.** The model that made [the third fix of rival trials](a-trial-overrules-a-restored-division.md), by reading.

**Cause.** Of two trials the earlier stands, and `0be6ce6b` writes no date.

**Why no rule on these keys mends it.** A host of 4 shards has made the key, and seen its division whole. It then finds its lease gone, a whole division of 2, and `count = 2, changes = 0` with no date.
- In one history the 2 served for months, etcd was emptied, the 4 came, and etcd was restored. The host must give way.
- In the other the 4 came first, etcd was emptied, and the 2 came. The host must overrule them.

The keys are the same, a restored etcd can have any revision, and etcd tells no dates. The hosts of 2 write nothing that tells the two apart, and are already released. The host gives way, since the first history has more at stake than 20 s of writes.

Another model checked this, and found it no proof that nothing can mend the bug. Hosts or callers could be asked outside etcd, or calls be refused until an operator chooses. Neither was built. Both histories also need a host of another count to be listed, since `0be6ce6b` writes the key only then.

**Test.** `a_whole_newcomer_of_an_earlier_release_overrules_no_whole_trial` is expected to fail. `a_trial_without_a_date_takes_nobody_from_a_whole_division_to_part_of_one` demands the opposite of the same keys.
