# Sixty thousand writes a second

**The problem.** On a slice of `writes.toml` the median write took 5 to 6 ms, where a flush and four hops take 650 µs. A fifth of the writes missed 10 ms and up to a quarter of the reads were late, while half of the server's cores' time was idle.

## The method

The commit "Trace a write's stages under many writes, with switches for rounds and links" has the trace, and the later trials have its scripts in `trial/`. The guest had 32 vCPUs, and compilers shared its cores and its disk. Builds had no LTO. Its speed moved by half within a minute, so variants took turns every 100 ms inside one run, and only the figures within one table can be compared.
Where a table says *a played disk*, the logs were in memory and each flush slept for about 330 µs.

## Where the time went

One run of `2228e3cb` on the real disk, with a tenth of the keys. These are medians and 90th percentiles in µs.

| stage | floor | measured |
|---|---|---|
| the writer's gate | 0 | 7 / 2,276 |
| the request, until the engine has it | 70 | 83 / 650 |
| it waits for its round | 0 | 810 / 2,078 |
| that reaches a follower's engine | 70 | 526 / 1,262 |
| it waits for that log's thread | 0 | 195 / 850 |
| that writes and flushes | 350 | 499 / 1,156 |
| from the round until the third log has it | 420 | 1,853 / 3,309 |
| from the round until its answers leave | 500 | 2,889 / 4,987 |
| the answer | 70 | 212 / 527 |
| all that were saved | 650 | 4,721 / 9,025 |

**The writes waited for each other.** A shard had two rounds under way, of about 20 writes each. Such a round's frame needs a grant, and applying it takes a few hundred microseconds, in which its engine sees to no append and no flush. Turns of that length also sent the busiest engine to its own thread, on a spare CPU. It waited for that CPU two thirds as long as it ran, and its turns there counted as long too, so it stayed.

**The reads did not wait at the server.** Their handlers started within 110 µs. The rig's nine builder cores, which play 2,000 hosts, were 85 to 99% busy. Under 75% at least 99.8% of reads were in time, and over 90% between 54 and 96% were. A full builder also holds writes up for a millisecond each way, which their gate takes for a queue, so it refuses some.
A call costs those cores about 25 µs, of which the kernel has over a third. The rest is mostly first touches of each played host's state. A write costs about twice as much as a read.

## What each change gains

One run with all the keys and a played disk. *At the server* is from a write's arrival until its answer leaves.

| | in line | at the server | the whole write |
|---|---|---|---|
| before | 577 | 3,181 / 5,903 | 3,653 |
| **rounds are spread over a round's time** | 237 | 2,807 / 5,725 | 3,300 |
| **a turn ends when news waits** | 535 | 2,889 / 5,165 | 3,265 |
| **only a visitor's excess over 300 µs keeps visitors away** | 584 | 3,015 / 5,126 | 3,406 |
| all three | 160 | 2,086 / 3,631 | 2,305 |

On the real disk, which compilers shared, the rounds alone took a write at 85% of the load from 4,149 to 3,647, on top of the other changes.

They gain more together, since small rounds make short turns, and short turns keep an engine on the polling cores. In this run the third also held for the followers, which have one engine and [have since lost it](#two-harms-that-were-mended). Every row has the first of these two changes as well.

- **Only the last of the acknowledgements that one flush releases is sent.** In another run that took the time at the server from 2,289 to 2,174. To Raft the others are lost messages.
- **A cache's sessions share the timer for their first look at a silent leader.** That saves about 2.5% of the builders' work, in one pair of profiles. The first look comes after 2 to 4 ms and not 2, unless no other session's is due.

**The rule for rounds.** A further round starts once four writes wait, and the last has been under way for a sixth of a round's time. So there are fewer of them wherever anything is slow. It needs no backlog, less than one window under way, and time for two rounds before the first write would be late. No timer starts it, since the next write, flush or acknowledgement comes soon enough.
From 4 to 12 rounds in a round's time, and from 1 to 8 writes, all came within 110 µs of each other.

## Two harms that were mended

**The new rests hurt small servers.** On a slice of `peak` with 16 copies the median call went from 230 to 310 µs, and the builders' CPU from 79 to 89%. The rig's far servers have one core and a nearly full engine. That core now ran the engine while requests waited for it, so 13,919 of 45,729 attempts failed, against 663 with the old rests.
A server of one engine, which has up to three cores, therefore keeps the old rule. In the next two runs 1,160 and 1,767 failed, and 1,917 with the old rests, rounds and turns.

**Small rounds closed the window.** After a late write, a slow round shrinks the window to its own size, which was now a few writes. The busiest shard then shed 8% of its writes beside a noisy disk. A round that went beside two others now shrinks nothing. In two pairs of runs on that disk, 65 and 66% of writes were saved within 10 ms against 54 and 57, and next to none were shed.
Allowing a full round 2 ms more than a small one, and not 1, gained nothing further. "Try a window that allows a round more time" has that.

## What it costs

Three servers with 30 shards and their logs in memory took writes of 100 bytes in a closed loop. Each cell has the thousands saved a second, from one run before those two mends.

| CPUs a server | load | before | now |
|---|---|---|---|
| 2 | 512 writers | 42 | 45 |
| 4 | 512 writers | 94 | 100 |
| 4 | 64 writers | 27 | 32 |
| 2 | a gateway, with 64 pipelines of 20 | 84 | 83 |
| 4 | a gateway, with 8 pipelines of 500 | 39 | 68 |

On the slice there are three to four times as many rounds. The leader's engines and links take about 2 of its 16 cores, where they took 0.7 and half of a spare one. A follower takes about 1.2 CPUs where it took 1.0.
On a server of several engines, a visitor may now spend about a quarter of its time in turns of 400 µs, and an eighth in turns of 1 ms, where both were an eleventh.

## What was tried and lost

| | result |
|---|---|
| Ending a turn for news however many replicas are in line | The closed loops of 512 writers fell from 35 to 20 thousand and from 72 to 45. Each turn sends frames and starts a flush. So it is kept for lines of up to four. |
| Spreading rounds whatever time the writes have | On simulated disks of 8 ms it saved 48% of the writes, where 80% are. A round that waits for the flush before it seems twice as long, so writes were refused as late. |
| Followers that apply 8 entries at a time, between their news | 1,936 µs at the server against 1,939. "Try followers that apply in small steps, and time each change in a closed loop" has it. |
| Two engines on a follower of two cores | No gain. Its two cores and its log's thread ran them, and the flushes came later. |
| Engines only on their own threads | 2,714 µs for a write against 1,931. They used a third less CPU, and waited for it nearly as long as they ran. |
| No notice of a commit while writes are in line | No gain. |
| Visitors that take inboxes of 128 KiB, and make more passes | No gain. |
| A gate that never gathers | No gain once writes are quick. |
| A receipt as soon as a quarter of a link's credit is used | 130 µs less on the real disk and 50 more on the played one, both within the noise. "Try prompt receipts and more credit under many writes" has it and the next. |
| Links that do not space their small frames, with more credit or with those receipts | 100 to 130 µs less on the played disk, no gain on the real one, and no loss in the closed loops. The spacing guards receivers that are short of cores, so it stays. |

## What stands in the way

These are ordinary builds on guests with no other work, from before the two mends. The new builds also have [the log's short slice](prompt-log.md).

| | `2228e3cb` | with the changes |
|---|---|---|
| at 70% of the load, two pairs: the median write, µs | 2,735; 2,575 | 2,063; 2,039 |
| writes within 10 ms, % | 99.82; 99.92 | 100; 99.98 |
| at the full load on a slower guest, one pair: the median write | 7,135 | 5,503 |
| writes within 10 ms, and the worst service's reads in time, % | 60; 72 | 80; 76 |
| the builders' cores, % busy | 99.6 | 99.7 |

One run at the full load on the first guest saved 98.5% within 10 ms, with a median of 2,799 µs. It had 98.6% of reads in time, and builders that were 93% busy. **So every goal of this workload is still missed.**

- **The builders' CPU**, for the reads and for the share of writes within 10 ms. At twice the load the rig's 13 builder cores are full, and reads take 3 ms before the server is half busy.
- **Three disks that are never idle.** A write waits for half a flush and then its own, on the slowest of three. That is 0.9 to 1.0 ms with flushes of 330 µs, and twice that when three logs share one busy disk.
- **An engine whose thread has lost its CPU.** A write that has waited 1 ms for it is sent back. By their times, those are most of the refusals that are left beside compilers.
- **The engines' CPU,** for the 300 to 500 µs after the third flush. Applying a write takes 5 to 7 µs, and the profile is flat but for the trie. Its copies of nodes, with a count for each child, are a quarter of a follower's engine. Two tries that take turns would change nodes in place, at about 14 bytes more for each key. That was not built.
  An engine that hops among 16 cores also needs about 1.4 times the CPU of one that stays on a thread. Keeping a busy one on one polling core was not built either.

## Wrong guesses

- That reads were late behind engines' turns on the polling cores.
- That the latest fixes had made writes dearer. `2eaeb485` and `2228e3cb` were the same within the noise. The rivals have under 1% of a follower's profile, and the budget for catch-ups does not show. A new cluster's log decodes no entry for its format. One that has not been upgraded does, which by the engines' decoding costs about 0.8 µs a write.
