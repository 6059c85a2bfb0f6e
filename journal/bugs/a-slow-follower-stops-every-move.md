# A slow follower or newcomer stops every move of a busy shard

**How it showed.** At about 2,000 writes a second, a drain never ended if a replica that stayed was 20 ms away or took 25 ms to flush. The newcomer was filled, called off and filled again. At 300 writes a second, a move to a disk that took 60 ms to flush neither ended nor was called off.

**Who found it.** A model that wrote none of the code, with real processes.

**Cause.** The stayer had to be within 16 entries of the commit, but it always lacks what is written during its own flush. A newcomer had to end a round of catching up within 220 ms, which is under four of its flushes. And a near follower counted as caught up only in the very beat in which a round ended.

**Fix.** A stayer may lack one short round. A round may take four of the follower's flushes more, and the follower counts as caught up for as long as its next round is still short. Replicas tell their flush time up to 150 ms, and not 4. A move's safety rests on none of this.

**Test.** `a_busy_shard_moves_though_a_stayer_or_the_newcomer_has_a_slow_disk`.

**Cost.** A move can now seat a replica that is up to 820 ms behind, where its disk is that slow.

**What is left.** Each move that is called off leaves a copy in the newcomer's `set-aside/` until the next scrub. A drain beside a stayer whose flushes took 60 ms, on crowded CPUs, still did not end. A newcomer whose flushes take over 150 ms can still stay in its fill.
