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
the time that requests go by [stands still](log-time.md#requests-keep-a-time-of-their-own) while a shard is idle or down.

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

**Flushes.** On a slice at a quarter of `peak`, 99.5% of writes were saved within 10 ms, short of 99.9%. With the log on tmpfs it held,
so the time is the disk's. The log store reserves space with `fallocate`, which makes the first flush of each block flush the file's
metadata too. Three bare appenders had a median of 0.45 ms and a p99.9 of 2.2 ms that way, and 0.3 and 1.3 ms with zeros written ahead.
So we write 256 KiB of zeros ahead.

That was not enough on this machine: a later run saved 98.8% within 10 ms, with a median of 2.3 ms. All three replicas share one
virtual disk there, and it varies with the host's load. To find its floor we ran three processes that do nothing but write and flush
1,200 bytes at the same 375 random moments a second. Two runs of four seconds, on a noisy host:

| a write counts when | p50 | p99 | p99.9 |
|---|---|---|---|
| the first process and one other have flushed, as in the store | 1.3, 1.6 ms | 4.8, 5.5 ms | 8.0, 8.2 ms |
| any two have flushed | 1.3, 1.5 ms | 4.6, 4.8 ms | 6.3, 8.2 ms |

The Raft library applies only what the leader itself has flushed. The second row is what working round that gains here: little.
We did it all the same, because it also hides a leader's disk that hangs. It may be worth more with a disk for each replica, which we could not measure.

## Within 2 ms

Writes are 0.24% of `peak`'s calls, and one that takes over 2 ms is a miss among all calls. So two in five may be late, if nothing else is.
Four changes took waits off their path:

| change | why it is safe |
|---|---|
| The engine runs on the thread that brings it news, instead of waking its own. | It is behind one lock that visitors only try. Whoever holds it looks for news after letting go. |
| A follower does not answer an append that only tells of a commit. | It drops only a repeat of its last answer. If that was lost, the leader asks again. |
| The next write does not wait for that notice's receipt. | The next append or heartbeat says the same, so it may be lost or overtaken. |
| A trusted replica applies what is committed before its own flush ends. | Committed means flushed on two disks. A snapshot may now be ahead of the log on disk, which recovery already allowed for. |

A candidate also asks again for votes at each beat, so that one lost message does not cost an election. A voter does not put off its own election for such a repeat.

**A bug that came with the first.** A handler's panic is caught, and the engine now ran inside handlers. A panic in the middle of a turn could have dropped a save,
and the next flush would have been taken to cover it. We found it by reading, not in a run. Such a panic now ends the process.

With all four, on a slice with the log on the disk, three runs of two seconds each:

| calls a second | writes' p50, ms | within 2 ms | within 10 ms |
|---|---|---|---|
| 180,000 | 0.67, 0.76, 0.62 | 98.9%, 97.8%, 99.4% | all |
| 420,000 | 0.71, 0.62, 0.58 | 99.1%, 98.9%, 96.5% | all |
| 600,000 | 1.26, 0.97, 1.49 | 94.6%, 98.6%, 83.7% | all |

The host was quiet, unlike in the runs further up, so the difference is not all the changes'. We measured only the third by itself, at 420,000: a p50 of 0.69 to 0.78 ms with it,
and 0.70 to 0.72 without, which is no gain that we can show. With the log on `tmpfs` it was 0.52 ms, so most of a write's time is not the disk's. But its tail is: in a few of the runs with other datapaths,
writes alone missed the SLO, with delays of 11 to 21 ms.

## Over a long round trip

**Problem.** In the simulator, `peak` at 0.8 with a round trip of 2 ms must save 99.9% of writes within 18 ms. On 20 servers it saved 68%,
and a sixth timed out. We logged every attempt with its size and its time. With jitter and work, a round trip is 2.2 to 2.5 ms.

| step | round trips before | now |
|---|---|---|
| a probe for the log time, which about 7 writes in 10 needed on 100 servers | 1 | 1 |
| to the leader and back | 1, and 1 for a grant above about 600 bytes | the same |
| the append waits for the link's last call | 0 to 2 | 0, or up to 1 behind a large frame |
| to a follower and back | 1, and 1 for a grant | the same |
| the acknowledgement waits for the other link's last call | 0 to 2 | 0 |

The measured times agree with that count. A small write needs two round trips, but its median attempt took 9.3 ms, and a large one's often
passed the attempt's 12 ms. The client then asked a follower, was sent back, and ran out of time. The cause was the link, which had one call in
flight. Each frame gathered a round trip's envelopes, and so usually needed a grant too.

**Options.** We built the last, and weighed the others by reasoning.

1. Send frames at once and leave the order to Raft. A small frame overtakes a large one that waits for its grant, so the follower would reject it and the leader start again.
2. Cut frames small enough to need no grant. That defeats the limit on unscheduled bytes, which protects the switch.
3. One ordered window for the link. An acknowledgement or a heartbeat would wait behind entries and snapshots.
4. A window for each urgency, which the receiver puts back in order.

Each frame names the oldest that its sender may still repeat, so a receiver never waits for one that was given up, and either end may restart.
The window is 32 frames because that is the memory that a receiver already allowed for one envelope. When it is full, envelopes share frames as before.
A notice of a commit is now a frame like any other, and its special case is gone.

That left the writes that wait for their own client's last request to the shard. Those that came during a probe waited for the whole write after it,
though nothing had been sent yet. Now they join it.

| one run each, at 2 ms | servers, seconds | writes' p50, ms | within 18 ms | pages within 13 ms |
|---|---|---|---|---|
| one call at a time | 20, 0.1 | 13.4 | 68.4% | 67.4% |
| a window | 20, 0.1 | 8.7 | 99.56% | 97.9% |
| a window | 100, 0.3 | 8.7 | 99.87% | 99.4% |
| and writes join after a probe | 100, 0.3 | 8.7 | 99.95% | 99.6% |

A small write's median attempt is now 5.6 ms and a large one's 9.4. The last row also has later work on the transport. Few servers do worse because a client then writes to the same shard more often.

**The cost** is more calls, since fewer envelopes share one. On 6 simulated servers at a fifth of `peak` and the default round trip, the transport's share of the cores
went from 5.4 to 5.8% when 5% of the cache calls were writes, and from 6.3 to 7.9% when 30% were. The writes' median fell by 3 and 5%.

**Wrong guesses.** We suspected the ping of a first contact, but 99% of probes took one round trip, since reads had opened the session. We suspected the attempt's
fixed 12 ms, but that only turned slow writes into failed ones: with the window, 4 attempts in 35,000 reached it.

**What is left.** That 12 ms holds a large write's four round trips only up to about 2.5 ms each, so a longer path needs it to follow a measured round trip.
A gateway's requests live for a minute longer than others, for the sake of `noreply`. So its other writes now probe after 31 s of idleness, and not after 1.2. That saves them a round trip, which was not timed.
Other clients could add their idle time to the log time that they last heard, as they [later did](writes-without-a-probe.md). We did not build that here: on an idle shard it overshoots, and the client's next request would then expire before this one, which running at most once forbids.

Read responses could carry the log time and save the probe, but 400 reads would pay for each write. All these figures are simulated: the test machine had no `netem` to delay real processes.
