# When to probe and hedge

## The problem

A lost datagram or a stalled core has to be noticed well within 2 ms. But some methods take longer than
that when all is well, and every needless probe costs the server a receive and a send.

## Options

- *Smoothed round trip plus four deviations.* Not built. One stall of 5 ms would put the timer beyond the
  SLO for the next calls, which are the ones that need it.
- *A high quantile for each method, tracked by steps.* Chosen. A late response raises the wait by a quarter
  and a timely one lowers it a little. The step starts from the attempt's own wait, so 300 calls behind one
  stall are one step. It is never under 750 µs; [overload](overload.md) says why that is no longer 500.

Only callers keep this clock. The server answers probes and never retransmits, which keeps timers off its
small-call path.

## What failed

**It learned from losses.** A response that came after a probe counted as a slow server. Above about 0.4%
loss the steps up outran the steps down, the wait passed the deadline, and nothing was repaired any more.
At 1% loss, 1.9% of calls timed out. Our own loss test made 100 calls a run, too few to show it. The
independent fault tests found it on real sockets.

Now a probed attempt teaches nothing unless the server said that it was already `Running`, and the wait is
capped at an eighth of the time left. A test makes 20,000 calls at 1.5% loss, and none may fail.

**It forgot too fast for pages.** A page is one step up and fifty steps down for each method. At 1/1024 a
step, a cluster of 8 hedged 2.6 to 3.9% of its calls. At 1/4096 it hedges 1.8 to 2.1%.

## The rules in full

Only the caller keeps a clock for loss. When an attempt is [overdue](../docs/control.md#recovery), it probes.

| the caller has | its probe | the server |
|---|---|---|
| no `Reply` | `Announce` and, unless it stays barred, the prefix again | opens the attempt; or takes a deferred one's bytes; or sends `Delayed`; or `Grant` and a `Resend` for each gap; or `Running`; or its answer again |
| part of the response | `Grant` and a `Resend` for each gap | sends those bytes |

`Data` that overtakes its `Announce` or `Reply` is dropped, and repaired the same way.

A read is **hedged** instead if it has an untried replica: another attempt starts there, marked as a hedge. A server with no room to spare
ignores it without a word. Once every other attempt's server is silent the mark is dropped, since leaving a dead server adds no load.
A call makes at most 6 attempts, counted afresh once it has followed another, and ends at its deadline whatever else has happened. Those that were declined, or told of no such method, do not count when it goes to a replica that has not refused it.
A read that the others decline goes last to a silent one, unless that has been silent for longer than the read's whole time.

A server that is silent while an attempt becomes overdue gets no new calls while its shard has another replica, and
one that has been silent for 40 ms comes after those that are only late. It is pinged until it answers, at gaps that double from 5 to 20 ms.

A caller that has attempts open sends at least a `Floor` every half second, so a server takes one that is silent for 2 s to be **gone**. It drops the bytes of
that caller's unfinished requests, which go on if it comes back, and forgets its reads' responses. The rest, a write's response too, is kept until its deadline, unless its account is two thirds full or has spilled.
A message that has stood still for a second is mentioned to its caller again, which repeats a `Cancel` that was lost.

| `Refuse` | meaning | the caller |
|---|---|---|
| busy | the deadline cannot be met, or the top rank alone overloads its service | tries another replica if this one's load is low and half of its time is left, or else ends as `Busy` |
| full | its [account](../docs/protocol.md#bounds) has no record to spare, or has had no room for its bytes until an eighth of its timeout was left | the same |
| overloaded | it would have to wait, and its priority is under the cutoff | tries a replica whose cutoff it passes, or else ends as `Busy` |
| deflected | the wait is longer than the one that the `Announce` named | goes to another replica at once |
| declined | the handler declined, the server is draining, or the caller is on probation | tries again, elsewhere if it can |
| forgotten | the server cannot tell whether it ran the attempt | makes a new attempt at a read, there and at once, even without retries; ends a write that may have run as `Timeout` |
