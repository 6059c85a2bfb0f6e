# A late load outgrows its shards' memory of changes

**Mended up to about three times the size, and open beyond that.** It came with [the rule for late writes](../rivals.md).

**How it showed.** After a pause of 0.5 s of their gateway, eight connections with keys of their own failed 497,566 and 520,069 of 960,000 `noreply` writes in two runs, on servers limited to 128 MiB. 0.2.0 failed none.

**Who found it.** A model that wrote none of the code.

**Cause.** What a connection's kernels may have held counts from the pause, and the gateway's other connections are its rivals. The load itself pushed its base out of the shards' memory, and what is forgotten may have been to any key.

**Fix.** The memory keeps such changes as [digests](../rivals.md#digests), in a quarter of the room. That load then failed none.

**What is left.** Any memory has a bound, and beyond it a write must fail or run in doubt. On those servers that is about 1.3 million changes, and it grows with their memory.

**Tests.** `late_loads_of_ten_times_the_memorys_limit_fail_only_for_a_rival` passes. `late_loads_of_twenty_times_the_memorys_limit_fail_only_for_a_rival` is expected to fail.
