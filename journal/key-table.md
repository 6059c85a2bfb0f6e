# The key table

**Problem.** Sixteen polling cores read it 540,000 times a second while one thread writes. Any thread may stall for 27 ms, so
no lock will do. A snapshot must be of one instant, without stopping writes. And a key may cost at most 100 bytes.

**Options.** These were weighed by reasoning, not measured.

1. A hash table behind striped locks. A stalled writer blocks readers, growing pauses everything, and snapshots need more machinery.
2. A lock-free hash table. Reads are fine, but there is no snapshot of one instant, and a read cannot tell which log index it saw.
3. A persistent map from a library. The right shape, but those that we know spend over 100 bytes a key on nodes.
4. Our own copy-on-write hash trie with wide leaves, published through `arc-swap`.

We chose 4. It has no `unsafe`. A view is one pointer with its log position, so a read and its position always agree, and a
snapshot copies no keys. Each node keeps the earliest expiry beneath it, which gives exact expiry with no index. Old views are
freed on a thread of their own, or a reader could be left to free a whole table.

**The price** is in writes, which copy a path. One server took 500,000 small writes in 12 s, with the applying thread about 60%
busy, much of it in `malloc`. The target was then 1,200 a second; [write-rate](write-rate.md) has what came later.

**Memory.** `cargo run --release -p oncue-cache --example key_overhead` writes keys of 16 + 30 bytes to a real server and reads
the growth of the process. That includes the log, the buffers and the allocator's waste.

| keys | overhead, bytes a key | time to write them |
|---|---|---|
| 10,000,000 | 89.3, at the end and at the peak | 345 s, at low priority, on a busy machine, with the log on tmpfs |
| 500,000, with the first leaf layout | 135.7 | 12 s |

The second is higher because the log's tail and the buffers cost the same at any size.

**Cache misses.** A look-up took 4 µs in a profile of a cluster, nearly all of it waiting for memory. So a leaf's tags moved into its node.

## One table for every key

The benchmarks' keys used to sit in a second, flat table that never changed, and that every replica made for itself. That flattered them twice: a read was cheaper than a user's,
and a replica with an empty disk fetched only the changes. It also cost the product tombstones, a flag in each snapshot and a hook. All of that is gone.

The rigs still have to start with a gigabyte of keys in a few seconds. Writing them through the log is too slow at the 40,000 a second above, and would leave snapshots due in the middle of a run.
So `import` writes each shard's first snapshot with the store's own code, once, and links it into the three replicas' folders. Three things were needed for that to be an ordinary shard:

- The snapshot stands for entry 1, not entry 0. Otherwise a leader would mend an empty disk from its log alone, and that replica would lack the keys.
- Each log gets promises of the same epoch, with a whole disk. A snapshot without them looks like a damaged disk, and three of those elect nobody.
- The first start is then a recovery election, which waits 2 s for the stewards. The rigs skip that wait at the first start only, since no shard can have moved.

A slice of `peak` now begins its load after 8.4 s, in one run on a quiet machine: 4.6 s to write the snapshots, and 3.1 s to read them.
In one run of `faults` on 8 servers, at 800 pages a second, a killed server was back 1.0 s after its restart, and one with an old disk after 1.1 s.
The one with an empty disk had not caught up when the run ended 3 s later: it now has to be sent a third of a gigabyte.

Reads also carried 8 bytes that told the benchmark's handler how long to work. Now the server draws that itself, from the same distribution.

## Smaller keys, and fewer misses

A look-up was five cache misses in a row: two branches, a leaf's node, its list of items, and the item. A full leaf of 40 became eight of five, so the overhead swung with the table's size.

- An item's count, length and header went from 40 bytes to 16. An expiry and flags take room only if there are any. That needed a hundred lines with `unsafe`, since the libraries' counts and lengths take 16 bytes by themselves.
- A leaf is one allocation, and a link says what kind of node it points to.
- A branch has 16 digits, and a child covers a run of them. So a full leaf of 24 becomes two.

The table compares the two tries alone, with mimalloc, 30 shards, keys of 16 bytes and values of 20 to 40. Times are nanoseconds of CPU, in one run each on a crowded machine, so only the bytes are exact. The parts were not timed one by one.

| keys | overhead, bytes | a lone read | a read in a batch of 16 | a lone write | a key that is loaded |
|---|---|---|---|---|---|
| 1,500,000 | 67.3 to 37.9 | 586 to 466 | 230 to 192 | 2,920 to 2,935 | 574 to 643 |
| 3,000,000 | 63.1 to 38.6 | 629 to 594 | 278 to 235 | 4,295 to 3,613 | 582 to 706 |
| 6,000,000 | 76.0 to 38.6 | 701 to 663 | 255 to 234 | 4,179 to 3,859 | 767 to 850 |

Loading is slower, since leaves split more often. Freeing by epochs, with no counts at all, would make writes cheaper. It was not built, because a snapshot that is being sent would then keep every value that was replaced meanwhile, and not only the first of each key.
