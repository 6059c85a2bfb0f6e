# A cluster that was begun again twice from one map was stopped for good by a leftover

**How it showed.** `found --force` ran from a restored map, two servers were replaced, and it ran again from the same map. One of the replacements then ran for
three seconds. All 12 saved keys stayed refused, and `trust` asked for a later map.

**Who found it.** Not recorded.

**Cause.** Both times the roster skipped to the same version, so the leftover's moves were the later.

**Fix.** The version is also at least the clock's count of seconds. A leftover with a higher epoch still stops the shard, but `trust` ends that.

**Test.** `a_leftover_server_does_not_stop_a_cluster_that_was_begun_again_twice_from_one_map`.

**Cost.** Such a roster's version has ten digits. It rests on the operator's clock: one that has gone back leaves only the skip of 65,536.
