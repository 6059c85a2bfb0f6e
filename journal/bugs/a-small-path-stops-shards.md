# A path that carries less than 1,500 bytes stops shards

**How it showed.** On a path that dropped large packets without a word, one large write stopped all later writes of its shard, while `/ready` passed.
On a link with an MTU of 1,460, slight loss became an outage of 30 s. What a sender's own queue dropped was not counted.

**Who found it.** The review of `67ca83f`.

**Cause.** Lost bytes were sent again in packets of the same size. A route that was known to be smaller got IP fragments, which fill the receiver's memory when some are lost.
Readiness asked only whether a replica could be read, and whether its own log was blocked.

**Fix.** Sessions start from their route's MTU, nothing is fragmented, and a caller [probes a path that loses datagrams](../path-mtu.md).
`/ready` fails once a shard's entries have waited two seconds without one being committed. Stewards are not told of that, since they would drain a sound leader for its followers' fault.

**Test.** All of `crates/proto/tests/protocol/small_paths.rs` and `crates/oncue/tests/hosts/paths.rs`, `a_leader_is_not_ready_while_it_cannot_commit`, and the swarm.

**Cost.** Five bytes on first contact. Making a shard takes three system calls for each server that its client does not know yet.
