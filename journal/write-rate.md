# Writes that keep up or refuse

**Problem.** On a slice of `writes.toml`, 86% of 20,000 writes a second were saved within 10 ms, and none of 60,000. Most ended as timeouts, with the server's cores 57% idle.
Every write went into the log as it came, with messages of its own, and nothing looked at a deadline. So the log filled with writes whose callers had left.

All figures are from one virtual machine of 32 cores, whose speed moved by a quarter within minutes. Each row is one run, so small differences mean nothing.

    sudo target/release/oncue bench workloads/writes.toml --on slice            # and with --scale 2, or --seconds 600
    sudo target/release/oncue bench workloads/catch-up.toml --on cluster --servers 3

## The rate

Each row adds to those above it. These runs lasted 2 to 4 s.

| design, at 60,000 a second | within 10 ms | p50, ms |
|---|---|---|
| each write by itself | 0% | |
| **1. Rounds**: all that waited go together | 59%, 92% | 7.5, 3.7 |
| **2. Send and flush first, and apply meanwhile**; prefetch the trie's paths for 32 entries at once | 87% | 2.5 |
| the rig: six spare cores instead of three | 96.2%, 95.9% | 1.6, 1.2 |
| **3. No huge pages** after loading | 99.998%, 99.95% | 1.3, 1.6 |
| **4. Less work on the engine**: the cores wake each other's handlers, buffers are sized once, old nodes are freed while still in cache | 99.997%, 99.98%, 100% | 1.4, 1.5, 1.4 |

- **Applying was on the path twice.** The leader applied one round before it sent the next, and a follower applied before it flushed. A round took 1.8 ms, of which the flush was 0.3.
- **The rig was unfair.** Two whole followers and the leader's threads shared three cores, two thirds busy, and frames waited up to 16 ms for an engine. The builders now give up a core for every 14,000 writes a second, if they can spare it. `peak` is laid out as before.
- **Huge pages** made turns and flushes of 30 to 58 ms. The profile had `do_huge_pmd_anonymous_page` under the allocator: the first touch of 2 MiB that the hypervisor has taken back. A table that is loaded at a start keeps its huge pages, and one that grows later has none, so the benchmarks' reads are a little flattered.
- **Snapshots** showed only in runs of 10 s. Three replicas wrote theirs to one disk at full speed, and deleting 150 MB held up every flush for 15 ms. Now a snapshot rests half of the time, and the old file goes 8 MiB at a time, which a bare test of the disk showed to cost 1 ms.

Tried, with no gain: one round at a time (p50 1.42 ms against 1.42), longer turns on the polling cores (1.36), and no zeros ahead in the log (1.72). A pinned core for each follower gave 1.26 ms, and a p99.9 of 17.
Reusing log files is still off, for [the reason](audit.md) that it was. A bare test put its gain at 70 µs of a flush's mean.

**Where it stands.** Three runs of `eeb0dad` saved 99.99, 99.77 and 99.98% within 10 ms, with medians of 1.88, 1.81 and 1.59 ms, so **the median of 1.5 ms is missed.** Two earlier runs of 10 s saved 99.57% and 99.99% within 10 ms, with medians of 1.50 and 1.34 ms, and all reads within 2 ms. **The 99.9% is not met reliably.**
A run of 36 s, before the last change below, saved 98.9% within 10 ms. In it the server's memory went from 584 to 680 MiB and was still creeping up, and its folder from 443 MiB to between 630 and 850. [Half an hour](#disk-and-memory-under-lasting-writes) has since been run at a far lower rate, and both levelled off.

**The profile.** The leader's engine is 61% busy, each follower's 38%, and each log thread 20%. Of the leader's engine:

| | share |
|---|---|
| applying: the trie's copies, decoding, the clients' records | 37% |
| taking writes in: decoding, checking, encoding | 16% |
| Raft's rounds, and the links | 18% |
| sleeping and waking | 8% |
| freeing old nodes | 7% |

A fifth of all that is the allocator's. The engine is full at about 100,000 writes a second.

**What does not grow with cores.** There is still one engine. A slice leads its shards and follows none; a server of a fleet that leads 60,000 writes a second also follows 120,000, which by these figures needs 1.4 engines.
So such a server saves about 40,000 of its own and refuses the rest. An engine for each group of shards would lift that, at the price of the frames and flushes that shards now share. It was [built later](engines.md).

## Disk and memory under lasting writes

**Disk.** A shard's log is replaced by a snapshot once it passes both 16 MiB and half of the shard's size. More than three replicas share three times that, down to 1 MiB each.
A replaced snapshot is cut short before it goes, so a copy of a running server's folder may be found damaged. Allow two and a half times
the data, 300 MiB, and 1 MiB for each replica. A log file goes once every shard in it has a later snapshot, and the server asks for those as the log nears half of its share.
If the log nears the whole of it, the server's *snapshots are behind*, and no write counts on its disk. So writes are `Busy` while two are behind, and one alone is sent nothing until it has room.

**Half an hour of writes** at `2c520e6` replaced 200,000 values of 1,000 bytes, which count as 209 MiB, some 30 times each. That was three servers with 30 shards, their folders in memory, and 3,800 writes a second on average.
Each server levelled off at about 330 MiB of memory within three minutes, and at 365 once other programs took its CPUs and it had elections. Each folder peaked at 362 to 389 MiB in every minute from the second on, where the rule above allows 820. The gateway stayed at 26 MiB.

## The overload

**Options.** The second was built, and the first weighed by reasoning.

1. Add the store's backlog to the transport's predicted start. That is kept for each service, so a cache's reads would wait for its writes, and one hot shard would shed the writes of all.
2. Give each shard a line before its log, under the transport's rules: wait while there is time, refuse what would be late, and in a lasting overload refuse at once. The formulas are [below](#the-rules-of-rounds).

| at 120,000 a second | within 10 ms | calls that time out |
|---|---|---|
| a line, and a window that shrinks when it is full and slow | 68% | 1.2% |
| the engine takes all its inputs each turn, and the cores refuse for it | 85%, 80% | 0.5%, 0.4% |
| a round may take 1 ms more than a small one, not 2; refusals leave before the applying; a write in doubt asks a follower | 77%, 82% | 0.004%, 0.005% |
| and the window shrinks only while writes are refused | 84% | 0.07% |

**Wrong guesses.**

- A fixed window. It is too large for a slow core or too small for a slow disk, and only a small round can tell which of the two is slow.
- A floor of 4 writes, and a round of twice a small one's time. That was better in the simulation, on a core 25 times slower than ours. On the slice it shed 10% of 60,000 writes a second, with the engine a third idle, since every slow moment closed the window.
- Two rounds under way, always. At a round trip of 2 ms that took `peak`'s writes within 18 ms from 99.97% to 98.8%, in simulation. Four gave 99.91% and eight 99.96%, so now any number may go while they are small.
- That the generator's lateness at 120,000 came from its record. It recorded writes in memory that it had not touched, and is at times 8 ms late. It now touches that first, which did not cure it. We did not see the reported outcome of 580 ms again: the slowest on a slice was 45 ms.

**A very slow core was not handled** [until later](bugs/slow-core-times-out.md). With the window's floor at 16 writes, a core that needs 0.2 ms for each saves them late, and 16% time out. We first eased that test. It is back as it was.
A floor of 4 passes it, but slowed writes too much beside a follower that catches up, and floors of 6 and 8 each failed one test or the other. In turn, at 60,000 a second, 16 saved 99.95 and 100% within 10 ms, and 4 saved 99.99 and 99.20%.
We guess that a probe of so few writes causes the refusals that call for the next probe. The floor should be a time and not a count.

**On small machines it collapsed,** [until writes waited at their sender](bugs/write-flood-collapses.md). An audit on four servers of two cores, with the default of 40 shards and a floor of 16, saved 1,560 to 1,850 pipelined writes a second with 17 to 25% of timeouts, and no shard ever shed.
A slightly earlier build fell to 75 a second at 252 connections, with elections. Our guess is that the host was full while no shard's line was, which is the case that the first option above would have seen. No answer was wrong.

## A replica that catches up

In `catch-up.toml` each of three servers holds 1 GiB and saves 60,000 writes a second, a third of them as leader. One comes back with an empty disk. In three runs it was ready after 13, 12 and 16 s, and no answer was wrong.
Over the whole runs, the death included, 96.7%, 98.1% and 96.0% of writes were saved within 10 ms, and about 99.8% of reads took under 2 ms. So **the SLO did not hold.** In the first, writes stopped on one shard for 577 ms, and an outcome took 69 ms while the generator was stalled.

The likely cause of that stop: the server led two of its shards again while the log of the third came in, up to 12,000 small entries at once. A message is now limited by its entries as well as its bytes. The third run had that, and its longest stop was the election's 114 ms.

## Idle shards

A new map has ten shards for each server. One of three idle servers used 1.9% of a core and 29 MB with 3 shards, 2.3% and 34 MB with 30, and 5.5% and 45 MB with 300.
Busy ones do cost: rounds are smaller, and a gateway's 300-key gets went from 7,400 a second with 3 shards to 6,500 with 30.

## The rules of rounds

A write's handler only hands it on, so its real queue is in the store. Each shard's leader keeps that as a **line** before its log, under the same rules. The numbers are in `crates/store/src/replica/rounds.rs` and `window.rs`.

Writes leave the line in **rounds**. One starts when the last is committed, or is flushed on the leader while fewer than two are under way, or only small ones. [Later](many-writes.md), a shard that keeps up was allowed more. A write weighs its bytes and 1 KiB, and a *small* round weighs up to 16 KiB, or what the core applies in 0.8 ms if that is less.
With `round` the least of the last three rounds' times, and `base` a small round's, a write must be in a round by

    its attempt's deadline − (round + (round − base)) − an eighth of its time

or it is refused as *late*. Its session tries again with more time, if it has any. So flushing, replicating and applying all count, wherever they are slow.

A round weighs no more than the **window**. That grows while full rounds take under `base + max(1 ms, base / 2)`, and shrinks when three in a row take longer and a write was refused in the last 200 ms.
Before it shrinks, at most every 240 ms, two small rounds measure `base` again. So a slow disk makes rounds larger, and a full core makes them smaller.

An overload is lasting once rounds have been full for 50 ms and a write has been late. Then each round takes the newest writes, and the rest are *shed* at once, mostly by the polling cores.
A shed write waits at its sender for 12 ms if it has time for that and another attempt, and is otherwise `Busy`.
