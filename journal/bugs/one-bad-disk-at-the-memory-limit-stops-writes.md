# At the memory limit, one hung or full disk stopped every write

**How it showed.** A cache was at its memory limit, and one follower's disk hung. Every key was deleted, and every `set` was still refused until that disk was back. With the server dead, all were stored.

**Who found it.** A tester of the core, on real processes.

**Cause.** A write needed memory on every replica that was present. That one was present, but took no entries, so no delete reached it.

**Fix.** A replica that takes no entries for its disk's sake is left out, like one that is away: if its disk is full, or one flush has lasted 5 s.
At first 150 ms were enough. A tester who attacked that had a slow disk take its server from 16 to 235 MiB, since it does take entries between its flushes.

**Test.** `a_follower_that_its_disk_keeps_at_its_memory_limit_refuses_no_write`, `a_follower_whose_disk_is_only_slow_still_refuses_writes_at_its_memory_limit`.

**Cost.** Writes are still refused for the first 5 s of a hang, which is open: `a_disk_that_has_hung_for_a_second_at_its_memory_limit_refuses_no_write`. Such a replica may pass its limit as it catches up, as one that was away may.

No shorter wait can mend that. The marked test wants writes saved once a flush has lasted 1 s, and the slow disk's test wants none saved during flushes of 1.5 s, though until a flush ends nobody can tell which it is. A follower at its limit could instead turn entries away, so that leaving it out cost no memory. That was not tried: it could then take no delete either, since those follow the sets in the log.
