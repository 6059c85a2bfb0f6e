# A large value slowed the small ones of its shard

**How it showed.** With `--link-gbit 1`, a `get` of 30 values of 100 KB and 3,000 of 10 bytes took 259 ms, and over 500 with a round trip of 1 ms. It had taken 120 and 151
before [large reads waited for room](large-reads-starve-other-connections.md). The link needs 24.

**Who found it.** Not recorded.

**Cause.** A response ended at the first value that did not fit, and the keys after it were taken to be as large. So each went in a call of its own, which booked 64 KiB of room, and only six of those fit at a time.

**Fix.** A response answers every key, with its value if that fits and with its size otherwise. Further calls are packed by those sizes, and book just what they will bring.

**Test.** `a_large_value_costs_the_small_ones_of_its_shard_no_calls`.

**Cost.** The response's format changed. That `get` now takes 40 and 64 ms. All these figures are from single runs on a crowded machine.
