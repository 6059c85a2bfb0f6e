# A flood of writes collapsed a cluster

**How it showed.** With the default shards, saved writes fell to a fifth or to none as connections were added. Up to three quarters timed out, and on slow servers
there were elections. It happened with the servers full, and with only the gateway full.

**Who found it.** The review of `98c567c`, and the audit of `98c567c`.

**Cause.** Nothing limited a process's open writes. They have the top rank, so no cutoff shed them, and no one shard's line was full. Failures then made more
attempts: one was abandoned after 12 ms and repeated at a follower, and the transport's `Busy` was taken for "not the leader". Each turn of the engine also sent a
small frame, up to 32 a stream, and those queued with the flood.

**Fix.** Writes wait at their sender, at [a gate for each server](../../docs/control.md#concurrency-limits-for-writes), and a link keeps few small frames on their way.

**Test.** All of `crates/store/tests/flood/main.rs`, which also shows the collapse without the gates, and
`a_receiver_that_is_slow_to_start_calls_gets_few_frames_and_all_envelopes_soon`.

**Cost.** The answer to a write is four bytes longer. Just under capacity, a few percent can be
`Busy` where fewer timed out before.

These are writes saved a second, in two runs each on a shared virtual machine whose speed drifted by a third. Each connection keeps 16 small `set`s open, and there are 30 shards.
"After" also has the other changes since `98c567c`, among them a second flush for each save.

| connections | servers full, before | after | gateway full, before | after |
|---|---|---|---|---|
| 48 | 44,100; 52,200 | 45,200; 39,700 | 70,000; 64,400 | 59,200; 70,800 |
| 96 | 40,700; 64,100 | 54,500; 58,500 | 87,100; 72,300 | 68,300; 81,200 |
| 200 | 10,800; 17,100 | 56,400; 60,600 | 58,500; 30,100 | 70,800; 75,200 |
| 400 | 5,200; 3,700 | 50,500; 57,500 | 10,700; 1,600 | 53,400; 50,100 |
| most timeouts | 65% | 0.12% | 41% | 0.25% |
| failures at 96 | 5.4%; 0.8% | 9.4%; 4.1% | none; 0.1% | 0.7%; none |

With 800 connections on one key it saved 242,000 a second, against 61,000. With 512 on values of 30 KB it saved 4,400, against 360.
The longest outage after a server's death, in a run of 16 faults, was 96 ms.

**What is left.** Where servers share CPUs, [a flood has too many timeouts](flood-on-shared-cpus-times-out.md), and
[part of a light load is refused](gates-close-on-servers-that-wait-for-cpus.md). Refusing takes a full gateway's time, so a flood that never rests leaves it half to three quarters of its best.
Gates belong to a `Cache`, so a process that makes many counts as many callers. [Linearizable reads](linearizable-flood-collapses.md) have gates of their own.
