# A small server takes over three times its memory limit

This is open for limits that an operator sets, for cgroups of under 128 MiB, and for memory that is not charged.

**How it showed.** [An earlier fix](memory-passes-three-times-the-limit.md) added 50 MiB to the manual's advice of three times the limit, which weakened a promise. Even that was too little. Under a cgroup of 128 MiB the default limit was 26, and a server took 141.

**Who found it.** A model that reviewed the promises saw the wording. We then measured it.

**Cause.** A busy server takes about 45 MiB with hardly any keys. Logs could take 64 MiB beyond any limit. During a catch-up the sender also keeps replaced values, and the receiver two copies.

**What is mended.** Below a limit of 64 MiB the room for logs shrinks with it, down to 32. The log that replicas always keep has at most a quarter of that room, however many they are, or it would have writes refused. The default limit leaves out 80 MiB.

These are the peaks of anonymous memory in MiB, of the largest of three servers, in one run each with debug assertions. They were nine tenths full and were overwritten while one was paused and caught up. No cgroup was set, so the kernel's own memory is not counted.

| for a cgroup of | shards, and size of values | limit and peak before | after |
|---|---|---|---|
| 128 | 30, 33 KB | 26, 141 | 16, 102 |
| 128 | 1, 600 KB | not run | 16, 119 |
| 128 | 30, 1 MB | not run | 16, 117 |
| 192 | 30, 600 KB | not run | 37, 173 |
| 256 | 1, 600 KB | 68, 246 | 58, 217 |
| 464 | 1, 600 KB | not run | 128, 399 |

**What is left.** No multiple can hold for every limit, since an idle server takes 15 to 22 MiB. A limit of 128 was passed 3.1 times, and earlier ones of 200 and 300 by 2.1 and 2.6.
Less room for logs was not tried: a follower that is a few large writes behind would then need a snapshot. Refusing to start with a small limit or cgroup would stop servers whose light load fits.
A server may also receive a shard of up to 256 MiB more than its limit, which it meets only if its peers' limits are larger.

**Memory that is not charged.** The limit leaves out clients' last results, and the replaced values that snapshots keep while they wait for a slow disk. [The table of pools](../memory-pools.md#the-pools) has their bounds. So with a catch-up and a backup at the same time, a full server of any size can pass three times its limit. Charging them has not been tried, and no test shows this part.

**Tests.** `the_logs_of_a_tiny_server_do_not_take_three_times_its_limit`, `the_default_limit_leaves_room_for_what_a_server_takes_without_keys`. `a_server_with_a_tiny_limit_takes_under_three_times_that` is expected to fail.

**Cost.** The default limit under a cgroup is 10 MiB lower. A full server with a limit under 64 MiB sends snapshots sooner, and so after an election does one with very many replicas.
