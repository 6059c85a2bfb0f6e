# How datagrams reach the cores

**Problem.** A call of `peak` is about 1.1 sends at the server, and there is nothing to merge: each goes to another host. Sends are
the largest single part of the transport's time.

**Options.** All five ran the same protocol, with encryption.

| path | in | out |
|---|---|---|
| sockets | `recvmmsg`, with GRO | `sendmsg`, with GSO |
| io_uring | a multishot receive into 32 provided buffers, on a ring for each core | GSO sends, submitted together once a turn |
| AF_XDP | native XDP, with a queue and a socket for each lane | a socket for each core, in copy mode |
| AF_XDP sends | as direct | lone datagrams by AF_XDP; segmented sends as direct |
| direct | a tcx program copies datagrams into a BPF ring for each lane | frames on a packet socket, with GSO, through the qdisc |

AF_XDP goes round the host's qdisc, so for those two the same `tbf` sat in the switch, on the builders' port.

**We ship direct, and sockets for hosts without privileges.** The three losers are in commit `3da94e7`, and `615eb83` removes them. At the first:

    sudo target/release/oncue bench workloads/peak.toml --on slice --scale 0.7 --seconds 2 --seed 3 \
        --server-datapath sockets|uring|xdp|xdp-send|direct

## Results

Three rounds, each path in turn, on a 32-vCPU guest with under 0.1% of steal. Only the server's path changes; the builders stay on direct.
The host has faster and slower phases, so compare CPU within a round. Latencies are in µs, and the median of the three runs.
The two lower loads ran just before the protocol learnt to notice a backlog in the kernel's queue.
We chose seed 3 because seeds 1 and 2 then had bursts of overload on the outgoing link, which would have hidden what we compare.

| calls a second | path | transport µs a call, by round | p50 | p99 | p99.9 | worst p99.9 |
|---|---|---|---|---|---|---|
| 180,000 | sockets | 14.2, 13.5, 10.1 | 28 | 177 | 691 | 791 |
| | io_uring | 15.1, 15.3, 11.5 | 31 | 182 | 731 | 775 |
| | AF_XDP | 13.8, 13.7, 9.7 | 44 | 791 | 975 | 1,003 |
| | AF_XDP sends | 12.5, 11.7, 9.8 | 25 | 168 | 663 | 707 |
| | **direct** | 11.7, 12.1, 8.8 | 26 | 170 | 695 | 795 |
| 420,000 | sockets | 15.0, 15.0, 11.0 | 70 | 363 | 895 | 911 |
| | io_uring | 15.5, 14.5, 13.1 | 73 | 363 | 787 | 855 |
| | AF_XDP | 15.2, 15.9, 11.5 | 307 | 1,703 | 2,847 | 3,055 |
| | AF_XDP sends | 12.3, 10.8, 9.3 | 45 | 257 | 643 | 735 |
| | **direct** | 11.7, 10.1, 8.3 | 46 | 281 | 675 | 759 |
| 600,000 | sockets | 13.7, 13.9, 15.8 | 208 | 703 | 1,239 | no answer |
| | io_uring | 12.8, 13.3, 17.5 | 199 | 699 | 1,199 | no answer |
| | AF_XDP | 15.8, then two collapsed | 3,711 | no answer | no answer | no answer |
| | AF_XDP sends | 13.0, 10.9, 14.0 | 137 | 469 | 831 | 1,223 |
| | **direct** | 12.2, 10.8, 13.5 | 236 | 783 | 1,399 | 1,679 |

Direct was the cheapest in eight rounds of nine. It buys CPU, not latency: at full load, sockets were as quick when they held.

## Why

From `perf record -a -g` on the server's cores at 420,000 calls a second, in µs a call. One run each, and the one of sockets fell in a
faster phase: the bridge's row is the same work in all four.

| | sockets | io_uring | AF_XDP sends | direct |
|---|---|---|---|---|
| sending, in all | 6.1 | 7.3 | 6.5 | 6.2 |
| – the shaper and the veth | 1.6 | 2.0 | in the next row | 2.4 |
| – the bridge, and the far end's receiving | 2.2 | 2.6 | 4.8 | 2.4 |
| – the rest: what the path decides | 2.3 | 2.7 | 1.7 | 1.4 |
| receiving, in the kernel | 8.6, mostly empty polls | 1.7 | 0.2 | 0.2 |

- **io_uring** saves system calls, and those were never the cost. Each send still runs `udp_sendmsg` whole. It does make an empty
  poll free, but polling is not use.
- **SQPOLL** gave no figure. We shared one kernel thread among all rings, since there are no 16 cores for a thread each. Left unpinned,
  it sat on a core that was polling, and two runs of three never finished. We did not pursue it: at 6 µs a send, one thread could make 170,000 a second.
- **AF_XDP** on a veth is copy mode, so it builds the same `sk_buff` as a packet socket, and loses GSO and GRO. An 11 KB request becomes eight frames,
  which the switch's shaper has to cut. Its rings also have one reader, so a core that stalls in a read holds up the lane; any core can read a BPF ring.
- **AF_XDP sends** had the best tail at full load, but that is the shaper's place and not the socket. With the shaper moved to the switch for direct too,
  two runs each had a p50 of 189 and 174 µs, against 173 and 196 for AF_XDP sends, and 263 and 246 for direct as it ships. We kept the host's qdisc,
  which is how an operator shares a link.

**What this machine cannot say.** On a card with zero-copy AF_XDP no `sk_buff` is made, and it may well win there. The kernel's part of receiving runs on the
sender's core here, so each end pays for the other's. And this machine has a cgroup BPF hook on UDP sends, of about 1 µs, which sockets and io_uring pay and the paths
that send frames do not. Without it, direct's lead over sockets would be that much less.

## The shaper is the next limit

Three quarters of a direct send is the rig: `tbf`, the veth, the bridge and the far end. With the server's shaper deleted, for diagnosis only, a call
at full load cost 9.0 and 9.5 µs instead of 11.5 and 13.0.

A qdisc has one runner at a time. While its queue is empty, each sender takes out its own packet, which is still in its cache. Once there is a queue, one core
takes out everyone's, while the others fight it for the lock. So the link has a limit in packets, which does not depend on its rate, and it is lower once it has been reached.
We saw it whole in a collapsed run: the queue was full, the link was 6% used, `tbf` had never throttled, and `__qdisc_run` took exactly one core.
The server's own queue drained at about 830,000 small packets a second, and in one run held 320,000 of them, while probes and hedges kept it full.

- *A mistake that showed it.* Our first rig for AF_XDP gave every other veth `numtxqueues 1`. That turns off the kernel's dequeuing in bulk, and all five paths collapsed at
  full load. Steering to 16 queues breaks up the bulk too, which is probably part of AF_XDP's result, and no fault of its own.
- *Tried and not kept:* a host queue of 512 KiB instead of 64 MiB. Before the protocol watched the kernel's queue, it turned a collapse at 720,000 calls a second into 59% within 2 ms.
  Afterwards it gave 86% and 99.8%, against 96% twice without it.

**Wrong guesses.** We expected AF_XDP to make sends cheaper, because a bare one had measured 4 to 5 µs against a packet socket's 5.6. In the real loop the two cost the same.

## Only when asked for

At first a pinned host took the direct path whenever it could. So whether the firewall applied depended on pinning, on the process's
privileges and on the kernel's version, and an upgrade could change it with no more than a line in the log. The saving, about a quarter of
the transport's CPU time, is not worth that surprise. Sockets are now the default, `auto` is gone, and the systemd unit grants no capabilities.

## What the direct path leaves out

Frames from loopback, group or zero addresses, or from the host's own, are left to the kernel's own checks.

A lone datagram has no UDP checksum; its authentication tag is a stronger check.
