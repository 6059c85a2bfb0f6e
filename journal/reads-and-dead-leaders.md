# Reads and dead leaders

**Problem.** `a_dead_shard_is_an_error_and_never_a_miss` failed once: a read timed out just after one of three servers was killed.
A read that two followers had turned away went to their leader and to nobody else, and followers name a dead leader until the election.
So the read waited out its deadline, however long. The second half of a large value was tied to one replica in the same way.
`a_read_does_not_wait_for_a_dead_leader` and its twin for batches set that up on purpose, and both timed out after 20 s.

**Options.** Only the last was built.

1. Never name the leader, and let the transport draw among the others. Some reads then miss a healthy leader in all their calls.
2. Pass over a leader that is away. It is not yet away in the first tens of milliseconds, which is when this happens.
3. Give that call a short deadline. That is one more threshold, and it is wrong for a distant leader.
4. Start the call at the leader, but give it all the replicas (`Shard::preferring`). The transport already moves a read off a silent one.

**What it costs.** A hedge to a follower that is still behind can beat a slow leader's answer, and uses up one of the read's eight calls.
