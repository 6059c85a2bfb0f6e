# At the memory limit, one hung or full disk stopped every write

**How it showed.** A cache was at its memory limit, and one follower's disk hung. Every key was deleted, and every `set` was still refused until that disk was back. With the server dead, all were stored.

**Who found it.** A tester of the core, on real processes.

**Cause.** A write needed memory on every replica that was present. That one was present, but took no entries, so no delete reached it.

**Fix.** A replica that takes no entries for its disk's sake is left out, like one that is away.

**Test.** `a_follower_that_its_disk_keeps_at_its_memory_limit_refuses_no_write`.

**Cost.** Such a replica may pass its limit as it catches up, as one that was away may.
