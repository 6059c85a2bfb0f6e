# Paths that carry less than the configured MTU

## The problem

Every host sent packets of its `mtu`, 1,500 bytes by default, and reacted only to the kernel's `EMSGSIZE`. A review of `67ca83f` ran it on smaller paths.

- With two bridge ports at 1,450, twelve writes of 3 KB stopped 23 of 60 *small* writes, until the MTU was restored. Each shard's log had an entry that could not be replicated.
  Heartbeats are small, so `/ready`, `cluster status` and `doctor` all passed.
- On a link of 1,460, which is Google Cloud's default, the host fell back to IP fragments. At 1% loss they filled the receiver's 4 MiB for reassembly, and reads of 3 KB went on failing for 30 s after the loss had ended.
- A short `tbf` queue at the sender dropped 160 packets, and no counter moved.

## Options

Those without a commit were judged on paper.

| | |
|---|---|
| Lower the default to 1,280 | Every network pays for 19% more packets, and a smaller tunnel or a wrong `mtu = 9000` still stops shards. |
| Start each session small and probe upward, as RFC 8899 does | A builder has a thousand sessions, and nearly all paths are sound. Each would pay for probes, and for small packets at first. |
| Shrink after some timeouts, as TCP's detection of black holes does | It cannot tell loss or a stall from a small path, and smaller packets make an overload worse. |
| Let each end search its own direction | It gains a little on a path that is small one way only. But a server keeps no clock for loss, and would need one. |
| Feed `EMSGSIZE` back to the session | It covers only the sender's own route, and not the direct path. The search is needed anyway, and covers this too. |
| Ask about loss whenever an attempt is overdue (`e90926d`) | One call in 256 is overdue on a sound path. The extra 72 bytes broke `a_hopeless_request_costs_the_link_no_more_than_its_prefix`. |
| Ask at an attempt's second silence, or at a first one after a known loss (`5e362a0`) | 7 of 1,500 lasting runs of the swarm missed a deadline of 20 ms on a small path. A method that has been slow is overdue only twice in its time. |
| Ask as soon as a loss is known, or at a second silence | 3 of 1,500 missed. When all that a call sends is too large, no loss is reported. |
| The same, and at the first silence of a slow method | None of 3,000 missed, but seed 72 did after another change. A check that had found nothing put the next one off for a second, and repeated grants kept the attempt from a second silence. |
| **The same, and sooner if an attempt is overdue after a known loss** | Chosen. None of 6,000 missed. |

## The design

The rules are [below](#the-rules-in-full). These are the reasons for them.

- **The route's MTU is only where a session starts.** It is read when a shard is made, which is on no call's path, and it serves both datapaths.
- **Only a difference counts.** A round counts against a size only if a small probe, sent just after the large one, came back. So an outage proves nothing, and random loss must strike the large probe eight times running.
  By arithmetic that happens to 2 trials in a million at 10% loss, and to 5 in 1,000 at 30%. The next trial is of the full size, so such a mistake mostly lasts one round trip.
- **Congestion can pass for a small path**, since a buffer that is nearly full still has room for small packets. At first such a session kept its small size for 5 s, and logged a warning.
  Now it tries again after 100 ms, and reports only what lasts.
- **A probe has a send to itself.** A veth passes a segmented send whole, whatever its MTU, so a probe inside one would prove nothing.
- **Echoes are the clock.** There is no timer to keep for each session, and a large probe is sent only in answer to an echo. A server that has nothing else to tell a caller echoes only in its spare time.
- **A sound path pays nothing** but a few comparisons for each datagram.
  In single simulated runs on 8 servers, 0.1 s of `peak.toml` made 341 probes beside 480,900 calls, and answered all of them, as `67ca83f` did.
  0.2 s of `overload.toml` made 289 beside 413,100, and answered 269,360 where `67ca83f` answered 268,698. The time that a call takes on real cores was not measured.

`IP_RECVERR` makes Linux report what its own queue drops. It also makes every ICMP error fail the socket's next call, whichever peer that is for, and queues a report that takes room from arriving datagrams.
So a failed call empties that queue and is made again. Each datagram for a dead peer's closed port now costs about three more system calls.
Reading `SndbufErrors` instead would cost nothing, but it counts the whole machine's drops. `doctor` does that.

## Probes in an overload

When five times `peak` begins on one simulated server, its port drops packets of 2,000 callers, and all of them tested their paths at once. That cost 18% of the answers in the first 0.2 s.
`no_more_than_a_few_calls_time_out_as_an_overload_begins` showed it by luck, since the timeouts hardly moved.

| | answered, thousands: seeds 1 and 2 |
|---|---|
| `67ca83f` | 120, 127 |
| as first built | 96, 101 |
| no probes at all, to confirm the cause | 118, 124 |
| no check after a cutoff is heard | 99, 104 |
| the same, and an open trial is dropped | 100, 103 |
| no echo from a server that has cutoffs | 99, 107 |
| no echo from one whose link is booked | 97, 108 |
| an echo does not end a silence | 98, 103 |
| no trial after an echo that took over 1 ms | 107, 115 |
| **no echo from a lane that is behind with its socket** | 124, 122 |

Cutoffs come too late to help. Over six seeds the chosen rule answered 120,700 a run, as against 120,300 for `67ca83f`.

The two tests of a hot key then failed on one of their 16 runs, by 99.893, 99.850 and 99.897% for three versions of the code, where 99.9% must be in time. Their limits and seeds are unchanged.
They pass since a caller stopped naming the usual size on first contact, and asks about loss unprompted only if it has not heard its server for 5 ms. Both save bytes, but the pass is partly chance:
seed 1 keeps only 99.90 to 99.93% either way, and in the short runs one stalled page is 0.14%. So any change to a call's bytes can fail them.
`large_reads_pay_for_a_full_outgoing_link_and_small_ones_do_not` is as sensitive, and fails by 2 calls of 2,000. We tried six rules, and took one that passes the tests:

| a caller asks | hot key | full link | swarm's failures in 6,000 |
|---|---|---|---|
| at an attempt's second silence, as before | fails | passes | 0 |
| after 5 ms without progress | fails | passes | 0 |
| at the second, if the server has been silent for a timeout (`7521dad`) | passes | fails | 0 |
| at the third, likewise | passes | fails | 0 |
| after 5 ms without progress or a word from the server | passes | passes | 1 |
| **at the second, if the server has been silent for 5 ms** | passes | passes | [1](bugs/the-first-large-call-on-a-small-path-can-fail.md) |

## What is left

- While a path is being found, its caller wastes grants. If that takes over 10 ms, as under heavy loss, it can go on probation and have some calls declined.
  In simulation with 20% loss, and a tenth of the datagrams delayed, up to 33 of the next 100 calls were.
- A path that loses nothing still gets about one probe for 600 calls in the simulator, probably since a datagram that is overtaken counts as lost for a moment.
- Grants still count the headers of packets of the configured size, so at 576 bytes they book the link for 14% too little.
- A queue that drops only some packets of a segmented send reports nothing.

## The rules in full

No datagram is ever fragmented. A session uses one size in both directions, which its caller chooses.
It starts at the caller's `mtu`, or at the MTU of the kernel's route or what an earlier session found, if that is less.
The caller sends it in `MaxDatagram` on first contact unless it is 1,472, in each probe, and in each send during a search. A server whose own `mtu` is lower answers with that.

| when | the caller |
|---|---|
| it misses a datagram's number, the server sends `Lost`, or a server has been silent for 5 ms and an attempt is overdue twice, or once after 5 ms | sends a small `MtuProbe`. The gaps between such checks double from 5 ms to 1 s, or to 100 ms for an overdue attempt. A new silence needs a gap of only 5 ms |
| the `MtuEcho` shows that datagrams have been lost | tests the size in use. Each round is a probe that is padded to that size, and then a small one. The server pads each echo as its probe was padded |
| 8 rounds in a row bring only the small echo | drops to 512 bytes, and has its open attempts ask for what they have lost |
| it has dropped, or a larger size has passed | tests the largest size that is allowed, and then bisects, with 3 rounds for each size, to within 16 bytes |
| the session is in use and under its largest size | tests 16 bytes more, at gaps that double from 100 ms after a drop to 5 s |

So calls go on about ten round trips after a loss is noticed, and messages that are under way continue at the new size.
An outage brings no small echo, and so changes nothing. Nor does a lane that is behind with its socket, since it ignores probes. A path is counted and logged as small only if it still is at the first of those later tests.
