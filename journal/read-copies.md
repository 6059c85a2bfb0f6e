# Feeding read copies

A page takes fewer sends only if it can be read from fewer servers, and that takes more copies of each shard. More voters would slow every write. This entry is about the server's side of the extra copies: how they get their entries, and how they know that they may answer. [The manual](../docs/store.md#read-copies) has the result.

## The options

Only the last was built. The others were dropped on paper, so they have no figures.

| design | why not |
|---|---|
| Raft learners | The leader keeps progress, a window and a snapshot transfer for each, and sends each entry 15 times on the write's own thread. Every rule on restarts, marks and epochs would have had to learn of them. |
| The leader pushes batches | It needs a subscription for each copy, and that again after each election. A pushed message proves nothing about its age, so each needs an echo anyway. |
| The holder pulls, and the voter holds the call until it has news | It has the least lag and no idle calls. But the engine must then wake up to 13 handlers after a write, and each costs a sixth of what saving the write does. |
| **The holder pulls at intervals** | |

Pulling puts nearly all the state at the copy, which can be thrown away. A voter keeps one list of its latest entries, whoever reads it, and a handler answers from that list with no turn of the engine. Any voter will do, so a leader's cost does not grow with the copies, and a change of leader or a move needs no code. Neither side waits for the list's lock.

## Why a copy's answer is a voter's

Each answer has the voter's epoch, its last index, the hash of its log up to there, and what is left of its own time for reads. The copy shows a state only when its own index and hash are those. So it needs no rule of its own for forks, restored disks, foundings, warrants or recorders: whatever stops a voter stops its feed.

The time counts from when the copy *asked*. The voter spoke after that, so the copy stops no later than the voter would have, however long the answer took, and no two clocks are compared. Log time counts from the same moment, which can only make a value seem older. The copy then passes the read on, since only an entry removes a value.

One thing is weaker than at a voter. A voter that is told to stop does so at once, and its copies at their next pull, or within 500 ms if they are cut off. A follower that is cut off does the same.

A copy never vouches, and never tells a client that its history is lost. Its view is kept apart from the voters', so no recorder or backup can take its word.

## Wrong guesses

- **That a server would pull from five others.** That holds for 13 copies on a ring, where one voter's server has three of them. The real layout scatters them. At 1,000 servers and four caches, a greedy cover takes 12.6 servers for the 52 copies of a setting of 16, and 4.9 for the 20 of a setting of 8. At 2 ms each, the first would have been 6,300 calls a second out, and as many in. So the interval is now at least 0.4 ms for each such server, which bounds a holder to 2,500. Lag is cheap by comparison: by calculation a builder at the peak writes to a given shard once in five seconds.
- **That the copies' thread could give way as the tidying thread does.** With a niceness of 10, on a machine with twice as many runnable threads as CPUs, four copies that took 20,000 writes a second fell behind all that the voters kept, and were filled 7 times in 10 s. With 5, eight copies were filled once or not at all. What either does to the log's thread on a quiet machine was not timed.
- **That the layout could be worked out on that thread.** It takes 10 to 25 ms for each cache at 1,000 servers, at each change of the map. The thread that follows the map does it now.
- **That fills could be paced as their parts arrive.** All were then asked for at the same moment. Each is now paid for as it is asked for. Neither order was timed on a shaped link.

A copy that is being filled pulls entries meanwhile, and holds them itself. So a voter keeps no log for a fill, as it must for a follower's snapshot.

## Costs

`examples/copy_costs.rs` of `oncue-cache` ran four real servers in one process, over loopback, with 8 shards of 250,000 keys of 26 + 1,000 bytes. It was the optimised development build, on 32 CPUs with a load of 60 to 80 from other work, and at a raised priority. These are single runs, and none is of a quiet machine.

| | glibc's allocator | mimalloc, as in `oncue` |
|---|---|---|
| filling 1,956 MiB | 8.3 s | 8.7 s |
| the copies' thread meanwhile | 3.4 s | 3.2 s |
| memory for each 979 MiB | 1,026 MiB | 1,248 MiB |
| that thread, for each of 19,000 writes a second | 12.7 µs | 11.1 µs |
| that thread while idle | 0.5% of a CPU | 0.5% |

At that rate the 13 GB of a server with 16 copies fill in 55 s, and the pace would allow 42. At the usual priority the fill took 13 to 17 s, and its thread waited for a CPU for 64% of the time.

19,000 writes a second is what such a server's copies get at the peak, so applying them takes a fifth of a core, or 0.35 µs for each call that the server answers. The profile is flat, and is mostly the copying and freeing of the trie's paths, as at a voter. One thread thus ends near 90,000 such writes a second. Beyond that, copies fall behind, are filled again after rests of up to 5 s, and leave their reads to the voters. Several holders, each with some of the sources, would lift that.

A trickle of writes is the dearest for its size: 10 a second kept one holder at 280 pulls a second.

Not tried: filling a former voter's copy from the keys that it has.

## The search

Three of four seeds of `any_mix` now have one to three copies, with restarts, pauses, cuts, lost and late calls, old maps and too little memory of their own. Every kind of client but the gateways, which only write, reads at them. Each millisecond, a copy that may answer is held against the voters: its state must be one that a voter has shown, and that voter's time must not be up. Every 20 ms its keys are compared, and none may be read that is overdue at the voters. 4,200 new seeds passed, and no bug was found by them.

Nine breakages were then made on purpose, and each run on 60 seeds:

| breakage | seeds that failed |
|---|---|
| the time counts from the answer's arrival | 7 |
| a feed does not age while its voter is paused | 8 |
| a copy takes 500 ms, whatever its voter has left | 10 |
| a copy ignores how late log time is | 1 |
| a copy goes on into another epoch | 3 |
| a copy ignores what the client has seen | 23 |
| a copy that is too far behind is not filled again | 8 |
| a fill leaves out the memory of late writes | 25 |
| **no hash is compared, and a feed keeps its gaps** | **0** |

The last needs two logs in one epoch, which takes two bad disks, and the search allows one. `a_copy_whose_voters_come_to_have_another_log_*` swaps in the voters of a forked world, and fails without the hash.

## Copies that hold only warm keys

They would save most of the memory, so we tried them in the simulator, in the commit "Try read copies that hold only warm keys, in the simulator". A copy held exactly the most popular keys of its shard, which no real eviction achieves, and passed on a read of any other.
Each row is one run of `oncue bench workloads/peak.toml --on sim --servers 384 --copies 6 --seconds 0.05`, whose cells are of 64 servers. The memory is what 16 copies would take, against three.

| a copy holds | memory | a builder's sends a page | calls a page | servers' transport, % of cores | worst service in 2 ms, % |
|---|---|---|---|---|---|
| all keys | 5.3 | 115 | 302 | 19.7 | 99.988 |
| the warmer half | 3.2 | 136 | 319 | 22.7 | 99.969 |
| the same, and callers know which | 3.2 | 148 | 305 | 24.5 | 99.980 |
| the warmest fifth | 1.9 | 151 | 335 | 24.9 | 99.969 |
| the same, and callers know which | 1.9 | 171 | 307 | 27.6 | 99.982 |
| no copies | 1 | 169 | 301 | 27.0 | 99.982 |

They lose to fewer whole copies. Half of the keys keep 61% of the saving in sends. Eight whole copies take less memory than that, at 2.7, and [keep about as much](rig-with-copies.md#the-builder): 57%.
Two of `peak`'s four caches have a flat popularity, and each cold read is a send to a server that the page would not have touched. We had guessed that callers which knew would do better. They made more sends, which we did not trace.
