# A restore loses keys whose writers chose their shards

**How it showed.** Eight shards each held the key `total0`, from `write_to`. `restore --replace` said that it had restored 8 keys, and one was left. Keys of different names moved, so `get_in_shard` found 2 of 20. The manual recommended `write_retrying`, and never said which shard to give it.

**Who found it.** A model that wrote none of the code found it.

**Cause.** A restore hashed every key, although a backup says which shard each came from. An export did not say so at all, and a gateway hashes what it is sent.

**Fix.** A restore into as many shards puts each key back. Into another number it hashes them, and refuses the backup beforehand if any key was outside its own shard. An export prints such a key as an `ms` with the flag `H`, which names the shard.
An export could have written a backup's file instead. But it has only one server's shards, and operators pick its commands by eye. memcached's own `P` and `L` were not used, since an earlier gateway ignores those, and it refuses `H`.

**Test.** `a_restore_puts_each_key_in_the_shard_that_its_writer_chose`, `only_another_number_of_shards_refuses_a_key_whose_shard_was_chosen`, `a_key_comes_back_to_the_shard_that_its_writer_chose`.

**Cost.** A chosen shard that happens to be the key's own looks hashed, so such a key moves if the number of shards changes. An export learns the shards from the map beside the copy, and warns if there is none.
