# `can-stop` passed beside a disk that was too slow to save in time

**How it showed.** One server's flushes took 25 ms, which failed no write. `can-stop` passed for its neighbour. While that was off, the 6 shards of 18 that they shared acknowledged no write within the gateway's default timeout.

**Who found it.** A model that tried ordinary outages on real processes.

**Cause.** A disk counted as slow only after a flush of 150 ms, but the default timeout needs saves of under about 8 ms.

**Fix.** A server reports the median time of its last 15 saves, each counted with a stamp. `can-stop` does not count on one whose time is over 8 ms and three times that of the server which is to stop.

**Why not 8 ms alone.** A cluster whose disks are all slow has longer timeouts, which no server knows. It could then never be restarted by `can-stop`.

**Test.** `a_disk_is_too_slow_only_if_it_is_also_far_slower_than_the_one_that_leaves`.

**What is left.** A disk that has saved nothing for 10 s is not judged. Where fast and slow disks are mixed on purpose, a fast server's `can-stop` fails while writes go on.
