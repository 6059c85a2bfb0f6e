# After dozens of forced recoveries, meta-memcache stores a stale `cas`

**This is open.**

**How it shows.** After 64 runs of `oncue shard trust` on one shard, its versions passed 2³². meta-memcache 4.3 read them as `None`, and sent its `cas` with no condition. Both of two rival ones were stored, and 100 + 50 − 1 gave 99.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** Each epoch adds 2²⁶ to the versions, so that none that was given up [comes again](versions-outgrow-32-bits.md). The client drops a version of over 32 bits without a word. Four billion writes to a shard would bring it there too, as they should on memcached.

**What is left to try.** The fault is the client's, and a mend there would end it. A smaller skip would put it off, but make [a lost version come again](a-lost-version-can-come-again-by-chance.md) sooner. Versions that wrap at 32 bits would repeat too. `cluster status` could warn from 2³¹, which is no fix. None of these has been tried.

**Test.** `versions_fit_in_32_bits_after_64_forced_recoveries` is expected to fail. It shows the wide version, and does not run the client.
