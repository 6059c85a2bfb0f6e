# Writes were refused for the sake of a follower that lacked nothing

**How it showed.** In one of 3,000 seeds of the swarm, an idle shard refused a write as `Busy` for 20 ms, 1.5 s after the last fault. Its limits on the log were tiny.

**Who found it.** The seeded simulation.

**Cause.** A catch-up ends only at a beat, once a round has been short. One write of over twice the allowance counted as outrunning the follower until then, although that had all of it.

**Fix.** Writes are slowed only while the follower lacks some of the log.

**Test.** `no_write_waits_for_a_follower_that_has_the_whole_log`. The seed, 7100867, passed with the fix.

**Cost.** None is known. Not measured.
