# One control loop

[The control loop](../docs/control.md) says how it works now. Figures are from AMD EPYC virtual machines whose speed varies by a fifth between runs,
or from the simulator where it says so. "Late" is calls that missed their limit, for each 10,000.

## The problem

The first version refused whatever could not start within a millisecond, and left it to callers to try again out of a budget. That fits a benchmark in
which each server sees one call of a page. But a page of 300 calls on four servers brings each of them several milliseconds of work at once, and on `narrow`
58% of calls were refused by servers that were four fifths idle. Nine calls in ten fit their prefix, so the project's own idea never touched them.

## Credit for small calls

All three designs were built, under `--prefix`. Only the last is still in the product; commit 2b30903 has them all.

- **`none`: every call asks first.** It is the idea in its pure form.
- **`allowance`: a server says how many calls at once it can start**, and a caller sends only announcements beyond that.
- **`adaptive`: send it, and let the server take it back.** A small call goes unasked. If it cannot start, the server drops its bytes and recalls it with a grant.

| simulated: late, and the transport's share of the cores | `none` | `allowance` | `adaptive` |
|---|---|---|---|
| `narrow` | 0; 0.04 | 0; 0.04 | 0; 0.04 |
| `steady` | 6,733; 0.65 | 0; 0.50 | 0; 0.50 |
| `contended`, the flooder | 3,708; 0.47 | 3,128; 0.32 | 3,128; 0.32 |
| `incast`, all calls | 6.9; 0.49 | 9.4; 0.29 | 9.4; 0.29 |
| `herd`, 100 servers | 6.9; 0.10 | 2.0; 0.09 | 2.5; 0.09 |

`none` doubles the sends of a cache, and `steady` collapses. It is the best at `incast`, where the target's own late calls are 66 and not 260. `allowance` only
acts when one caller has many calls open at one server, so in a large fleet it is `adaptive` under another name. On real processes with `narrow` it refused more and cost more.
A small request is barely larger than its announcement, so holding it back saves nothing. **`adaptive` was chosen.**

## Telling a burst from an overload

`narrow`'s backlogs of 10 ms must be served, and `contended`'s flooder must be refused at once. The length of a queue cannot tell them apart. What does is
whether the queue ever goes away, so the one signal is the share of the last 20 ms in which there was one. It replaced floods, strain, and the budgets for hedges and moves.

- *Shedding to a load of 0.7* left 40 to 60% of the usual whole pages in `overload`, since at that load too many calls are deferred. A target of 0.5, one share for all overloaded methods
  and a short look ahead gave 89%.
- *Letting a method leave the overload after a fixed time* made that sag to 80%: its doomed calls came back and took the others' cores. It now stays while it is busy.
- *A fixed target of 0.5* shed services that were only bursty, so the target falls from 0.9 as the share rises.

## What a deferral costs

This was the largest wrong guess. I took a deferral for nearly free, since only an announcement is kept. But the send is most of what a cache's call costs, and a deferral needs one more.

- **The first real run collapsed**, though the simulator had held. One lane fell behind, every waiting call probed, each probe drew a notice, and the lane never caught up: 1.7 million probes.
  Probes now back off for a whole session, and a lane that is behind answers none.
- **Grants and notices in bulk displaced answers**, so fresh calls were deferred in turn. They now use only a lane's spare time.
- *Refusals in spare time too.* A saturated lane has none, so its callers probed and then timed out: 37,000 to 141,000 timeouts in `steady` past capacity, against about 300 before. In the simulator, refusing
  at once took timeouts from 9,941 to 1,886 and probes from 62,000 to 24,000. *Sending any news once it is 3 ms old* was worse than either.
- **Recalls overflowed the switch port** in `incast`, when slow senders all answered together. Capping them at a burst and a round trip took drops from 292 to 0.

Then `stalls` in the simulator at 87% of the cores, where a stall takes longest to work off:

| | late | `Busy` |
|---|---|---|
| the first version | 228 | 1,333 |
| deferred calls wait for a grant | 269 | 6,590 |
| **a probe's bytes are taken if there is room** | 185 | 3,037 |
| the same, and old deferred calls may join longer queues | 805 | 18,446 |
| the same as the chosen, but admitting only half the limit | 569 | 10,172 |

Ageing looked like plain fairness, and I expected it to end the refusals. But each old call that gets in pushes a fresh one out, which then costs double, and near capacity that feeds itself.
Strict priority for prompt calls is what keeps the loop stable. **At this load the first version still refuses fewer.**

## Admitted, and then sent back

On `narrow` 280 to 365 calls in 150,000 were admitted and then reached no core in time. I blamed stalls, but it happened with none. The servers have two cores, and in a burst one of them reads the socket,
so the prediction is out by a factor of two.

| `narrow`, one run each | sent back | late |
|---|---|---|
| trust 0.75 of the predicted pace | 365 | 7.3 |
| the same margin for granted requests | 98 | 2.3 |
| recall one at a time | 35 | 7.1 |
| trust 0.5 | 11 | 1.3 |
| trust 0.5, and recall only into what that admits | 0 to 7 | 1.6 to 4.6 |
| trust 0.35 | 0 | 9.2 |

On 16 cores a trust of 0.5 made `stalls` worse, 46 late against 29 in one pair of runs. So the margin is one core's part of the host, which needs no constant.

The last few `Busy` on an idle system were hedges. A hedge may not wait, and if the first attempt had been deflected meanwhile, its refusal ended the call. It is now declined, and the call goes on.

## Recovery on a real network

On four separate machines every call was answered, but over half were hedged. The timeout was the mean round trip plus a learned silence, and I had taken each response's own flight out of that silence.
So nothing learned the path's jitter, which there is milliseconds.

| three runs each, of about 180,000 calls | hedges |
|---|---|
| the flight is left out | 97,000 to 107,000 |
| jitter counts as silence | 42,000 to 46,000 |
| and each late response is a step, up to the silence seen | 24,000 to 28,000 |

That is still one in seven, and the aim is one in a thousand. A hedge that wins hides how late the first attempt was, which is my guess at the rest.

## The links

- *Expected responses 320 KiB ahead of the caller's link* dropped 243 packets at callers' ports in a simulated fleet under `incast`, and 256 KiB dropped 55, and 192 KiB 95. At 128 KiB there were none, and fewer
  calls were late. It costs batching: the transport's share rose from 0.35 to 0.36 on 1,000 servers, and from 0.30 to 0.36 on 100.
- *Giving a caller's requests the bonus that a service's only response has* made `feed-rank` late 9 to 14 times in 10,000. Without it, and with ageing, 1.3.

## Choosing a replica

*Moving a read whenever deferred requests are waiting* gave a few more whole pages in `herd`, and made four times the moves and three times the late calls in `narrow`. It was dropped.
The simulator's control, which is told every server's queue with a delay of 50 µs, is now as good as ours or better on a ring: 5.3 late against 8.5. It gains from deflection just as we do, and its news is far fresher than a load that is a mean over 20 ms.

## What it cost

`steady` at three quarters of its rate holds before and after, and the transport takes about 4% more of the cores. There are 23 constants in `proto` and 11 in `sched`, where there were about 125; a few more factors stand beside their formulas.
`proto` is about as long as it was, and `sched` grew from 989 lines to 1,622, since it now holds the decisions that the host and the simulator each had a copy of.

A build without link-time optimisation made the loop look ten times worse than the old one on small servers. The old one, built the same way, was nearly as bad. Compare only like builds.

## What is still wrong

`herd` on 1,000 simulated servers held the SLO for two seeds of three. On a ring, the control that is told every queue misses a little over half as often as we do in the worst service.
On 100 servers, with a seed that the first version misses too, `feed-rank` is late 13 times in 10,000. Half the margin for a move, earlier hedges, hedges without spare room, and
a queue target of 0.15 or 0.4 all left that between 12 and 15. So the cause is probably not in these controllers, but in requests that are already running when their core is taken.
