# One search that mixes everything

**Problem.** The store's searches were separate worlds. That of restored images had no moves or `trust`, none had a full disk, and only one had a gateway's waiting writes.

**Choice.** Each seed draws a plan: a durable, flushed or volatile cache of one to three replicas, some of 24 faults and commands, moves, stewards, and some of five kinds of client. Half the seeds also aim crashes at the moment when a promise is being flushed. A seed leaves many faults out, since with all of them a shard would hardly serve. The clients and their checks are those of the older searches, whose own seeds draw as before. The session with a hot key is new.

A seed takes 0.23 s of CPU. The first 1,000 saved 3.2 million appends, sets and deletes, and had 6,186 moves and epochs. Two of the first 4,000 found [a tie after `trust`](bugs/a-chosen-replica-ties-with-its-peer.md).

## What it keeps apart

| never together | why |
|---|---|
| two bad disks, or a bad disk and one replica | Nothing is promised. |
| a jump of a clock and the check of expiry | The promise has exceptions, so those have searches of their own. |
| a jump of the monotonic clock and flushes | It brings a delayed flush forward. |
| `trust` and a volatile cache | It must come back by itself. |

Its servers still skip `Engine` and `Link`, and its sessions `Sightings`. It has no image of a running process.
