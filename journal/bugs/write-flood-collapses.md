# A flood of writes collapsed a cluster

**How it showed.** With the default shards, saved writes fell to a fifth or to none as connections were added. Up to three quarters timed out, and on slow servers
there were elections. It happened with the servers full, and with only the gateway full.

**Cause.** Nothing limited a process's open writes. They have the top rank, so no cutoff shed them, and no one shard's line was full. Failures then made more
attempts: one was abandoned after 12 ms and repeated at a follower, and the transport's `Busy` was taken for "not the leader". Each turn of the engine also sent a
small frame, up to 32 a stream, and those queued with the flood.

**Fix.** Writes wait at their sender, at [a gate for each server](../../docs/control.md#gates), and a link keeps few small frames on their way.

**Test.** All of `crates/store/tests/flood/main.rs`, which also shows the collapse without the gates, and
`a_receiver_that_is_slow_to_start_calls_gets_few_frames_and_all_envelopes_soon`.

**Cost.** The answer to a write is four bytes longer. On a long path an entry can wait half a round trip for its frame.
