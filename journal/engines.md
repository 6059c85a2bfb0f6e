# Engines that grow with cores

**The problem.** One lock ran all of a server's replicas, so its saved writes stopped growing at about 90,000 a second, however many cores it had. Each turn also walked every replica four times.

## Options

| option | verdict |
|---|---|
| Each engine has its own links | Not built. Both ends would have to group their shards alike, and heartbeats and notes would multiply with the engines. |
| The engines share each link under a lock that they wait for | Not built. A polling core would wait for a thread that has lost its CPU. |
| **The links are one more machine that visitors run, and engines pass them parcels of encoded envelopes** | **Chosen.** Nobody waits, servers need not agree on their groups, and one visitor's pass puts several engines' envelopes in one frame. It costs one more copy each way. |

A replica's engine is dealt out by rank, and not by a hash, since three busy shards would often meet in one engine. One thread keeps all timers, so that the engines' heartbeats still leave together.
An engine now keeps a queue of the replicas that have had an input, and running sums of their memory. Each has its own ushers, since each has its own queue.

## What it gained

Three servers with 30 shards, each kept to its own CPUs of one 32-vCPU guest, shared one disk. Four processes on eight other CPUs ran 512 writers of 100-byte values in a closed loop. Three runs of `94124d1f`, which has the rig:

    ./scale.py oncue:2 oncue:4 oncue:8 oncue:8:ENG=1 etcd:8

| CPUs a server | engines | thousands saved a second | the three servers' CPU for one write, µs |
|---|---|---|---|
| 2 | 1 | 93, 90, 100 | 55, 58, 51 |
| 4 | 2 | 119, 128, 128 | 84, 78, 78 |
| 8 | 3 | 132, 139, 141 | 139, 133, 130 |
| 8 | 1 | 78, 84, 93 | 168, 158, 145 |
| etcd on 8 | | 45, 47, 51 | 219, 197, 194 |

So three engines save 1.65 times as much as one on the same CPUs, and three times as much as etcd. **The targets of five times, and of growth in step with the cores, are missed.**
A write's cost follows the size of its batches, and spare cores make those smaller: one engine is slower on eight CPUs than on two.

**Those 512 writers were the limit.** `trial/scale.py` in `a4030483` ran more, in eight processes, twice on a quiet guest. A writer whose write is refused or times out rests for 5 ms.

| CPUs a server | writers | thousands saved a second | attempts that failed | CPU for one write, µs |
|---|---|---|---|---|
| 2 | 2,048 | 96, 86 | 46%, 51% | |
| 4 | 2,048 | 174, 164 | 15%, 17% | |
| 8 | 2,048 | 217, 216 | 4.6%, 5.5% | 89 |
| 8 | 1,024 | 182, 172 | 0.1%, 0.4% | 109 |
| etcd on 8 | 2,048 | 43, 42 | none | 214 |

That is five times etcd under the same load, with a median of 8 ms against 48, but etcd refuses nothing. With almost no refusals it is 3.7 times etcd's best.
Doubling the CPUs gains 1.9 times and then 1.3. An earlier guest gave 241 and 253 thousand on 8. No change to the server made these figures.

## Chunks of snapshots

While an empty server was filled, its leaders had turns of 5 to 9 ms. By reading, up to 32 acknowledgements of chunks can come together, and one turn then made a new chunk for each, on whichever thread brought them.
Each is now a chore of the engine's own thread, as taking a chunk in already was. That keeps the work off the polling cores.
One run each of `faults` shows no clear gain: the longest gap in writes went from 56 to 39 ms and their p99.9 from 19.6 to 16.1, but the share within 10 ms from 99.47 to 99.21%.

## An idle server

With 120 replicas, asking for each snapshot's size twenty times a second was a sixth of an idle server's CPU. The sizes are now kept, and on a busy machine that thread went from 2.55% of a core to 0.73.
A status that has not changed is no longer published again, which showed no gain. The whole server went from 14.2 to 13.8% in that one pair of runs; on a less busy machine it had taken 7.6. The rest is each replica's heartbeat, so the aim of 5% is missed at that size.

## What it cost

With one process of 128 writers and one engine, a first comparison gave 51, 48 and 47 thousand a second, against 54, 57 and 46 before. We guessed that turns without their sends no longer counted as long,
so that the log's thread and the cores ran a busy engine while flushes and sockets waited. A second comparison, in turn on another guest, showed neither the loss nor a gain from two mends for it:

| | thousands a second | CPU for one write, µs |
|---|---|---|
| before the engines, `f7a83ed5`, six runs | 43.6 to 49.1, with a median of 46.2 | 139 to 153 |
| **as shipped** | 44.0, 46.9, 45.0 | 152, 144, 150 |
| an engine that is a third busy is left to its own thread (`143f1246`) | 45.8, 43.1, 45.9 | 147, 156, 147 |
| it applies before it takes more inputs (`4653c1ea`) | 46.3, 42.2, 43.3 | 144, 158, 154 |
| both | 46.3, 46.7, 44.8 | 147, 144, 152 |

Both were taken out. The two comparisons disagree, so a loss of a few percent is not ruled out. A lone write took 851, 839 and 893 µs, against 864, 903 and 1,002.
On a slice of `writes`, handlers take 13% of the polling cores where they took 9%, probably since those now take turns that went to a spare core. As many calls were in time.

## A loaded write's CPU

With 128 writers the profile is flat. Copies have 7%, the allocator 7% and the kernel 21%, and no function of ours has 2%. The kernel and the transport alone cost what all of Redis does, 45 µs.

| tried | result |
|---|---|
| One round at a time in each shard, so that rounds are larger (`94124d1f`) | Not timed: its one run was of a commit that lacked the switch. It is the next thing to try. |
| No notice of a commit that the next append repeats, and no `memcpy` for one-byte numbers | Kept. It was not timed by itself, and beside other changes no gain showed. The engine drops the notice and not the replica, so to Raft it is a lost message. |
| A replica's standing sent as a difference | Not built. Encoding and decoding envelopes are part of the 7% that all encoding takes. |
