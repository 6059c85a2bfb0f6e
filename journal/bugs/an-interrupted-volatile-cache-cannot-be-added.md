# An interrupted `cache add --volatile` could not be run again

**How it showed.** After the servers had restarted, it asked for `--force`, which it does not have.

**Who found it.** An independent model's test.

**Cause.** A volatile replica keeps its epoch and loses its log, and that was taken for lost disks.

**Fix.** A volatile shard whose epoch no map names has served nobody, so it is founded again. The advice for other shards names the command that has the flag.

**What was rejected.** Giving `cache add` a `--force`, which would also give up the shards of other caches.

**Test.** `a_volatile_cache_that_was_half_added_before_a_restart_can_be_added_again`.

**Cost.** None.
