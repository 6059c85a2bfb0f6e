# Writes: once, in order, and soon

**Problem.** A client's pipelined writes must run at most once and in order, through refusals, timeouts and new leaders, with
bounded state on the server.

**Options.** Weighed by reasoning.

1. Sequence numbers without gaps. Refusals and timeouts leave gaps all the time, and each would block the client.
2. One write in flight for each key, and a saved result for each write. A pipeline on one key waits for a flush at each step.
3. One request in flight for each shard, holding all the writes that came meanwhile. One record for each client.

We chose 3. A request older than the client's last is dropped, which is all that order needs. A write may wait for one flush
more than in 2.

**Forgetting a client** is safe only when none of its old requests can still run, so each carries an expiry in log time. We
first planned for clients to run the log's clock forward on their own. Then a client can be ahead of the log after a power cut,
and an expiry that is too far off can never be taken back. Now a client counts only from committed times that it has heard, and
log time stands still when nothing depends on it.

**A wrong guess.** We thought that a stale log time would cost only one refusal. Behind a dead leader it cost the write: one attempt
timed out, the next was refused as expired, and a request that may have run cannot be given a new expiry. With one server of three
dead, 1 write in 1,000 failed, the first of each new client. Now such a client first sends a probe that has already expired.

**Timers.** The Raft library draws its election timeouts from an unseeded generator, so it is never ticked. The replicas keep their
own timers, staggered by rank. With a heartbeat every 25 ms an idle server of three shards used 3.5 to 5.5% of a core, so it is 40 ms.
One of five servers then still used 5.3% on a noisy machine, four fifths of it in waking the host's threads. With followers
answering only every third idle heartbeat it used 4.3%.

**Costly writes.** We bounded a request by the bytes sent. But a one-byte append copies the whole old value, and a pipeline of them
to a 1 MB value failed 36% of other clients' writes and deposed a healthy leader. Now the leader has such a request split: 3%, on a
loaded machine.

**A replica that is behind** answers a read with "ask elsewhere", not with `Busy`. A client that reads just after its own write often
gets there before a follower has heard of the commit, and the transport's retries are rationed to a few percent.

**Flushes.** The log store reserves space with `fallocate`, so on ext4 nearly every flush also commits the journal. We now write
256 KiB of zeros ahead. ZEROS
