# The rig's network

**Problem.** One machine must stand for a server on a 10 Gbit/s port, thousands of other hosts, and a network that
fails. On a veth the whole path, to the far socket, runs on the sender's core. So whatever the rig adds is charged to
the server as transport time.

**What we built.** A namespace for each node and one for a bridge. `tbf` sits on both ends of a host's link; the
switch's end has the port buffer as its limit. Neighbours and the bridge's table are static, learning, flooding, IPv6
and the bridge's calls to iptables are off, and no nftables hook exists until a fault needs one. A test counts the
link's bytes exactly, so a stray packet fails it.

A crowd (2,000 builders in one process) owns a /16 through one `local` route, and others reach it through one next
hop. It needs no neighbour entry for each address. Its link has no shaper: 2,000 hosts would have 2,000 links.

**Cost of a send.** 200 bytes, median, on a 32-vCPU guest. Repeat it as root with
`cargo run --release -p oncue-rig --example send_cost`.

| µs, host to crowd | 1 sender | 4 senders | 12 senders |
|---|---|---|---|
| loopback | 4.4 | 4.5 | 4.6 |
| shaped | 7.0 | 7.1 | 8.9 |
| shaped, with 0.1% each of loss, reordering and duplicates | 8.1 | 7.4 | 8.3 |

The last two rows differ by no more than the noise. The profile is flat: no function takes 3%. `br_netfilter` is built
into this kernel, and its hook still takes 1.5% when turned off. Conntrack does not appear.

We then tried three changes, in turn with the rig as it is. Medians of five runs, host to crowd:

| µs | 1 sender | 12 senders |
|---|---|---|
| the bridge, as built | 7.25 | 8.81 |
| `tc mirred` from port to port, with no bridge | 6.80 | 8.86 |
| early demultiplexing off, and local sources accepted | 7.06 | 9.13 |
| no shaper on the host's own `eth0` | 6.48 | 6.99 |

We guessed that the bridge was the cost. It is not: `mirred` gains nothing once cores send together, so the bridge stays.
What grows with the senders is the shaper, whose one lock all of a host's cores share. It stays too, because
without it the link would not be 10 Gbit/s.

**Loss, reordering and duplicates.** This kernel has no `netem`. nftables can draw a random number, drop, copy and
redirect where a packet enters the switch, but it cannot delay. We thought of an `ifb` with a slow `tbf`, and did not
build it: `tbf` delays only when it has a backlog, and one packet in a thousand makes none. So the chosen packets go to
a TAP device, and a thread hands them back 200 µs later. The other packets never leave the kernel. The rules act before
any queue, so a loss that was asked for is not counted as a port's drop.

One limit: a segmented send crosses a veth whole, so it is lost or delayed whole. The share of packets lost is right,
but they go in bursts.

**Switching a fault** runs `nft` once and swaps all rules in one transaction. Cutting a node off returned in 6 to 7 ms.
Healing returned in 29 to 34 ms. We did not measure how soon within that the first packet passed.

**Processes.** The kernel's parent-death signal follows the thread that forked, not its process. So one thread that
never ends does all the forking. Namespaces and scratch folders carry their owner's process ID in their names, and each
new rig removes those whose owner is gone.

**Loopback.** Each rig claims a /24 of 127.0.0.0/8 and uses fixed ports on it. With ports picked by the kernel, a
restarted node could find its port taken by another test.
