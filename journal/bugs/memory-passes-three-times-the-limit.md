# A server takes more than three times its memory limit

**How it showed.** The default limit is a third of the cgroup's, so the kernel would have killed the servers of a shard together. These are peaks of one server's anonymous memory in MiB, with 30 shards, in one run each. No cgroup was set.

| load | limit | `0be6ce6b` | first two fixes | all |
|---|---|---|---|---|
| Filled with values of 400, 1,500, 6,000, 24,000 and 100,000 bytes in turn, with 19 of 20 deleted after each, and then overwritten with 200,000 | 200 | 681 | 489 | 428 |
| Nine tenths full of 33,000 bytes, and overwritten while a follower is paused for 7 s and catches up | 85 | 548 | 270 | 241 |
| The same, volatile | 85 | not run | 227 | 220 |
| The same, durable, with one shard | 300 | 797 | not run | 791 |

**Who found it.** A tester of the logs saw the first once, at 3.2 times the limit. We found the second while reproducing that.

**Causes.**

1. The pass that [closes holes](../memory.md) moved by the number of its own table's writes. A few large writes fill a cache, but hardly moved a pass through many small keys, so each size kept its pages. A table that was no longer written to never finished, and none knew of the holes that another had left on their shared pages.
2. Logs could take 256 MiB beyond the limit, however small that was. A volatile shard's log for a follower that was catching up was bounded only by three times the shard.
3. mimalloc gave memory back only in whole huge pages, although a server turns those off. The free pages of 64 KiB that small values left lay between pages in use, where larger values, on pages of 512 KiB or 4 MiB, could not use them.

**Fix.**

1. An engine counts the holes of all its tables together, and one pass goes through them all. It copies eight bytes for each that is written, and takes a step every millisecond besides.
2. The room for logs is half of the limit, from 64 to 256 MiB. Log for an absent follower goes when half of that is used, so before any write is refused. Volatile keys are evicted for volatile logs too.
3. `oncue serve` has pages of 64 KiB given back, and sooner if its limit is small. The default limit leaves out the 50 MiB that a server takes anyway.

Giving memory back after 40 ms, without the smaller pages, did nothing: 687 in place of 681, and 490 in place of 489. Counting allocations in place of items was not built, since each snapshot that ended would have looked like holes.

**Tests.** `a_few_large_values_among_many_small_ones_do_not_keep_the_memory_of_their_sizes`, `the_log_for_a_paused_follower_does_not_fill_a_small_server`, `a_small_server_lets_logs_go_before_they_double_its_memory_or_have_a_write_refused`, `volatile_keys_make_way_for_their_own_logs`, `the_default_limit_leaves_room_for_what_a_server_takes_without_keys`.

**Cost.** The first write after each view copies 608 bytes of counts. During a pass, a write of 1 MiB pays for copying up to 8. Neither was timed. A nearly full server sends a snapshot where it would have kept log, and one with a limit under 512 MiB refuses writes sooner while it receives a large one.

**What is left.** Engines do not see each other's holes, which matters only if a cache has fewer shards on a server than that has engines. A program that links the store has its own allocator to tune.
