# A read of every key had the hot ones evicted

**How it showed.** A full volatile shard of 8 MiB had 798 hot keys. A client read every key once, and stored one value of 0.5 or 1 MB and then a shard's worth of small ones. 0 to 5 hot keys were left, in 3 runs of 3. Without the read or the large value, 797 or more were. With `oncue backup` in place of the read 796 were, since its scan warms no key.

**Who found it.** A model's lead, which another model reproduced on real processes.

**Cause.** An eviction that finds too few cold keys cools the table, by up to one of a hot key's three periods. That took effect only once it was applied. A large value needs several evictions at once, and each cooled the table for the same lack. All keys were then cold, and the oldest went first.

**Fix.** The leader plans each eviction at the age that those under way will leave.

**Test.** `hot_keys_outlast_a_read_of_every_key_and_a_large_value`.

**Cost.** Each eviction sums up to 32 numbers. The log's entries are the same.
