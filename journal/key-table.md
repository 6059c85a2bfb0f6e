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
busy, much of it in `malloc`. The target is 1,200 a second.

**Memory.** `cargo run --release -p oncue-cache --example key_overhead` writes keys of 16 + 30 bytes to a real server and reads
the growth of the process. That includes the log, the buffers and the allocator's waste.

| keys | overhead, bytes a key | time to write them |
|---|---|---|
| 10,000,000 | 89.3, at the end and at the peak | 345 s, at low priority, on a busy machine, with the log on tmpfs |
| 500,000, with the first leaf layout | 135.7 | 12 s |

The second is higher because the log's tail and the buffers cost the same at any size.

**Cache misses.** A look-up took 4 µs in a profile of a cluster, nearly all of it waiting for memory. So a leaf's tags moved into
its node, and preloaded keys into a flat table. A key that was written is still further to reach than one that was preloaded,
and the benchmarks mostly read the latter.

**Preloaded keys** sit in a table that never changes, and snapshots hold only what changed since. So a replica with an
empty disk remakes them itself and fetches only the changes. This flatters catch-up in the benchmarks: a gigabyte that had been
*written* would take 17 s at the pace that snapshots are allowed.
