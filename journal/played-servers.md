# One real builder, and 1,000 played servers

**Problem.** No rig had run a builder at full size. On a cluster a page goes to 8 servers, so its calls share datagrams. In a fleet it reaches about 260,
and each call is a send and a receive of its own. One machine has about 13 cores left for those 1,000 servers.

**Options.**

- *One real host that listens on 1,000 addresses.* It is the least code, but all would share one scheduler and one link's grants, and handlers would spin:
  `peak` asks for 1.3 cores of ranking work, in bursts, which the calls behind it would wait for. Not built.
- *1,000 real hosts.* They need a thread each at the least, and the kernel's scheduling of those would be what we measured. Not built.
- *The protocol's `Server` and a `Scheduler` for each, driven by polling cores.* Chosen. They have no I/O or clock, so this is one loop and a timer for each handler.

Each core has one socket, and a server's port says which core has it. The next core stands in for one that has been gone for 100 µs, as on a real host.
Otherwise one stall would stop a thirteenth of the fleet at once, which no real fleet does.

The store is played too, since 4,000 Raft groups would take the cores that the rig lacks. Writes still run once and in order, reads see them, and the history checker holds the record against the promises.

**What the rig adds.** A page's calls all reach the 13 cores at once. The first runs, of `peak` for 3 s, on a quiet machine:

| pages a second | playing cores busy | wait for them, median and p99 | calls' median and p99 |
|---|---|---|---|
| 500 | 26% | 113, 423 µs | 683, 1,927 µs |
| 1,000 | 50% | 142, 607 µs | 799, 4,767 µs |

So the rig errs against the builder, by about a fifth of the median. A call costs it 22 µs. The profile is flat: a third is `sendmsg`, which runs the switch and the
builder's shaper, and the largest functions of our own are the first touches of a server's state, which has left the cache since its last call.

**With pages built in tasks.** Those runs started their calls from the polling cores, in waves. Through `Page`, from four tokio workers, the calls' median was 1,503 and 1,575 µs at 500 pages a second, with 83% and 81%
within 2 ms. At 1,000 it was 1,567 µs, with 76%. The wait for the playing cores grew by only 60 µs, so the rest is the builder's.

We guessed that the kernel was waking several workers on one core, and pinned each to its own. The median stayed, at 1,551 and 1,567 µs, and the generator's lateness at p99 grew from under 2.0 ms to over 2.3. They are not pinned.

**The rig's queue is not a server's.** A played server took a datagram's wait in the shared socket for its own load, and deferred calls. It now counts a datagram as arriving when it is read.
The wait still counts in the call's latency and in `handler_wait_us`, but no longer in `core_wait_max_us`, so this rig says nothing about point 5.
That changed nothing on quiet cores, and with each core losing a tenth of its time it took calls in time from 53, 71 and 53% to 81, 80 and 83%.
