# Pages that coincide: a trace, a profile, and fewer sends

## The problem

At `f289b03e` one builder at 1,000 pages a second kept 99.1 to 99.6% of calls within 2 ms, with a median of 710 to 780 µs. The cluster of 8 at 1,600 kept 99.65 to 99.93%, and its best run missed only on its ranking services.
[We had guessed](whole-pages.md#the-link-is-not-the-limit) that late reads wait in the shaper. **They do not, and none of the designs below meets the SLO.**

Runs are of 2 to 3 s, in turn, on AMD Zen 3 guests of 32 vCPUs. Each table is from one guest, and only its own rows compare. Misses are in each million of all calls.

## Where a late call has been

`db9a0d6f` logs each call's stages and each send, at both ends, and joins them by the datagrams' tags. These are means in µs. *Late* calls took 2 to 4 ms. The builder's run met a slow guest, and kept 97.9% in time.

| | the builder's reads | its late reads | its late ranking calls | the cluster's ranking calls | its late ones |
|---|---|---|---|---|---|
| until its lane has it | 343 | 581 | 348 | 112 | 365 |
| held for its builder's port | 95 | 406 | 0 | 0 | 0 |
| waiting for its lane to send | 119 | **643** | 139 | 10 | 94 |
| for its grant | | | **1,055**, with the next | 135 | **1,087** |
| for its builder's link, and being sealed | 3 | 5 | | 60 | 222 |
| in the kernel and the shaper, going out | 66 | 61 | 50 | 18 | 23 |
| in its server's socket | 147 | **512** | 578 | 45 | 141 |
| at its server | 75 | 172 | 242 | 195 | 406 |
| in the kernel and the shaper, coming back | 10 | 12 | 11 | 13 | 17 |
| in its builder's socket | 47 | 95 | 74 | 35 | 71 |

So fewer bytes, or another order of answers, could gain only a part of the 406 µs. A late read waits for two sets of cores, the builder's 16 and the 13 that play all the servers. A page takes about 390 µs of the first and 360 of the second, and 300 of the link.

A page's task, as medians in µs: 10 until it begins, and 58 for the ranking calls' round. Then the reads take 32 to add, 51 to complete, 62 for their replicas and 48 to hand over. Starting its writes takes 19, and 144 at p99.

## The builder's profile

A page takes 6,100 µs of the builder's cores, and makes 225 sends. A send takes 10 µs at the median, 14 on average and 74 at p99, over both ends.

| | µs a page |
|---|---|
| the kernel's sends | 3,214 |
| · **spinning on the lock of the interface's one queue** | **1,122**, and 1,454 on all locks in another run |
| · the switch, and the far end's receiving | 656 |
| copying | 258 |
| sealing and opening | 159 |
| the largest of our own steps: taking a datagram in, a lane's step, its lock, packing, and opening an attempt | 132, 85, 69, 60 and 52 |

The rest is flat, or cannot be told from polling. So the guess about the shaper was half right: little waits in its queue, but its lock takes a fifth of the builder's time. Bare UDP sends through the same queue. A card with a queue for each core has no such lock, which we could not try.

With shorter queues on both links the shaper ran out of tokens 57 times in a run, not 577. The spinning fell to 677 µs and the sends to 2,768, in one profile of each. **That is the best lead that is left.**
It is not shipped, since [its timings](#what-else-gained-too-little) disagree, and the shorter outgoing queue was never timed by itself.

## Designs for fewer sends

Sends cost both ends, and only a backlog makes calls late. So `96347f2f` has three ways to share more sends when pages coincide.

- **One round for a page that meets another.** Its ranking calls then choose servers that its reads touch anyway. A page that meets none sends them first, as before.
- **Riding.** In a backlog the reads are held for the port while the announcements leave, so one round had shared nothing just when that mattered. Up to a quarter of the held bytes now left with announcements.
- **Common lots.** Of servers that cover as much, all pages of the same 8 ms choose alike. Two pages then have 44 servers in common where they had 27, and calls that wait for their lane share those sends.

| one builder, one seed for each round | within 2 ms, % | ranking's misses |
|---|---|---|
| as it was: two rounds | 99.24, 97.94, 99.21 | 551, 1,414, 479 |
| two rounds, riding and lots | 99.38, 97.99, 98.99 | 719, 1,636, 926 |
| all three | 99.34, 97.65, 99.20 | 790, 2,989, 1,401 |
| always one round, riding and lots | 99.33, 98.56, 98.82 | 1,240, 2,350, 2,761 |

By a model of the queue we had expected half the misses. On the executor nothing was gained, and one round about doubled ranking's misses.
With tasks on tokio, which leaves 12 lanes, all three did gain, on a quieter guest: 99.63, 99.79 and 99.47%, against 99.35, 99.60 and 99.35. Over the six pairs that is a fifth fewer late calls.
**All three are removed,** since the SLO holds each service to 99.9%, and they make the worst one worse. It was a close choice.

**One round does not mend `peak-thirds` either.** A bisection at 3,000 had pointed to it: `dd756640`, with one round and eight sends packed in a step, kept 99.30, 99.51 and 99.50%, with builders 64 to 67% busy.

| the other commits of that bisection | within 2 ms, % |
|---|---|
| `f7a83ed5`, whose builders were 64 to 71% busy | 97.52, 99.09, 96.89 |
| `bc891994` | 98.84, 90.33, 98.52 |
| `576af9e7` | 95.79, 98.21, 97.38 |
| `aaeaeb4f` | 94.45, 98.35, 99.38 |
| `82587e0a`, just before it | 99.13, 97.50, 99.55 |
| `40d59b41`, after it | 98.19, 99.61, 99.50 |
| `f289b03e`, with 69 to 74% | 98.87, 99.63, 97.26 |

On a slower guest two rounds kept 96.5, 94.7 and 88.8%, and one 96.7, 90.6 and 91.4, with builders about 4 points less busy. On another, two kept 98.7, 91.6 and 97.9%, and one 91.0, 89.5 and 93.0. On a quiet one, with the even lanes below, one kept 98.78, 99.44 and 95.29% against 98.65, 98.95 and 97.94. The servers were 88% busy on the first.
Packed sends were not tried again, since they break the promise on what a stalled core holds.

## What is shipped

- **A long round hands over its few large requests first,** before it completes and plans the rest. A program that makes one round then has them leave about 30 µs later than two rounds would, and not 200.
- **Lanes are dealt far apart.** On a small cluster each server has two lanes, its own and the next. Eight servers gave six lanes 3, 4, 3, 2, 2 and 2 sessions, and now give them 3, 3, 3, 3, 2 and 2. Of 16 lanes they had used 9.

## What else gained too little

| on one builder | without, % within 2 ms | with |
|---|---|---|
| shorter queues on both links, which had once halved ranking's misses | 97.30, 99.18, 98.69 | 98.28, 98.80, 98.56 |
| no probe or hedge before 2 ms | the same | 98.37, 99.16, 99.05 |
| both, and three sends between reads of the socket | the same | 97.83, 98.53, 99.30 |
| writes start after the reads, and tasks keep to the first cores | 99.39, 99.63, 99.60 | 99.54, 99.67, 99.57 |

The third, with one round, took `peak-thirds` from 91–97% to 79–90%, and had up to 9% refused. The last added 250 µs to a write's median.

Half of the cluster's late ranking calls had made a second attempt, so we suspected the rules that move, demote and hedge a request in line. `117e04d7` and `ab6f7929` have these.

| on the cluster of 8 | ranking's misses | simulated at 2,500: late `feed-rank` calls in 10,000 |
|---|---|---|
| as it is | 392, 544, 937 | 215 |
| it keeps its place for 1.5 ms | 826, 410, 663 | 226 |
| and is never sent on | 704, 484, 906 | 224 |
| and is granted 200 µs sooner, and hedged 600 µs later | 647, 261, 417 | |
| only granted sooner | | 203 |
| only not hedged while its server is heard and nothing is lost | 1,194, 38, 842, against 736, 180, 1,029 | 223 |

So that suspicion was wrong: a second attempt is a sign of the queue, and not its cause. One run of the last row held the whole SLO, with 99.97%, but its seed kept 99.94% without that rule too. A hedge at 1.3 ms would no longer get a call past a stalled core in time.
