# A closed connection still holds memory

**How it showed.** A test was [put back as it first was](../strict-tests.md). It waits until a gateway's `curr_connections` has fallen, and then wants `buffer_bytes` to be 0 at once.
For a moment the two could disagree. Only the statistics were wrong: the memory was always given back.

**Who found it.** The review of `98c567c` found that the test had been loosened. Its first form then showed the bug.

**Cause.** A connection was counted as closed in its `Drop`, which runs before its fields, and so its buffers, are dropped. Another thread could answer `stats` in between.

**Fix.** A guard that is made before the buffers, and so outlives them, counts it as closed.

**Test.** `hoarders_take_bounded_memory_and_are_cut_off`. It is a race, so without the fix the test can fail only in some runs. How often was not measured.

**Cost.** None is expected. It was not measured.
