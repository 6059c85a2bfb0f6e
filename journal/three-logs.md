# Three logs, or two with their stamps

**Problem.** Since [the single flush was undone](bugs/an-undone-flush-passes-unnoticed.md), a write waited for two flushes on each of two disks. The median write on `peak` took 2.0 to 2.3 ms even at light load.
Writes are 0.24% of its calls, so they alone broke the SLO's first point: about 60% of them must end within 2 ms.

## The rule

The stamp saves no write. It makes a shard stop that has lost both copies of one, where it would otherwise go on in silence. A write that is on *three* logs outlasts any two bad disks, and so needs no stamp.
A model listed every mix of sound, old, empty and *undone* disks, which lose a batch and keep their stamp.

| rule | loses a write in silence, beyond the cases of two logs with stamps |
|---|---|
| two logs | an undone disk beside an empty or undone one |
| **three logs, or two with stamps** | three undone disks, or two and an empty one |

No single flush avoids that last row: three undone flushes leave the same bytes as a power cut just before them.

A first trial ran `peak --on cluster --servers 8 --scale 0.5 --seconds 3` on a quiet 32-vCPU guest. Each row is the median of seven runs in turn.

| | median write, µs | writes within 2 ms, % |
|---|---|---|
| two logs with stamps | 1,879 | 58 |
| the rule, with every stamp flushed right after its log | 1,959 | 52 |
| **the rule, with stamps on demand** | 1,559 | 74 |
| two logs and no stamp, which is unsafe | 1,247 | 94 |

With a tenth of the time stolen, that trial was worse than two stamps, at 12.4 ms against 9.4. It waited for the slowest of three, and then made another round trip.

## What was built

| question | the trial | now | why |
|---|---|---|---|
| How is the library kept from committing at two logs? | The leader cut acknowledgements short, and made up the rest later. | The library's group commit with no groups takes every voter. The replica commits what a majority has stamped, by the library's own quorum. | Flow control, marks and handovers see true acknowledgements, and a joint roster needs no special case. |
| What does a leader ask? | Stamps up to an index. | One bit on each envelope: whether stamps may wait. | A lost or late request is mended by any later envelope. |
| Who bounds the stamp's lag? | A timer in the log's thread. | The replica, on multiples of 80 ms of the host's clock. | It is then in both simulators, and a host's shards still share one flush. |
| How long is the third awaited? | 300 µs. | The median of the three disks' usual flushes, as their logs' threads time them, up to 4 ms. | A third that comes within one flush is no later than stamps would have been, on any disk. A slow disk cannot set its own grace. |
| When do stamps not wait at all? | While a replica is away or behind. | While the third has not caught up with an entry for which it was late, or is late for over a third of the rounds. | That one watch covers death, distance, slow disks and steal. |
| Moves | Not handled. | The steps of a move that rest on a flush ask for stamped entries. | An invitation is on only two disks of the old roster. |

Votes and all other promises are always stamped, and so is everything on a suspect. An admission needs no special case: one that replaces a disk is never acknowledged by that disk, so it takes two stamps.
A follower lets a stamp wait only on its leader's word, and an envelope of an earlier release counts as stamped. So a mixed cluster is safe whatever its maps say, and format 13 only decides when the price is first paid.

## Choosing the grace

A Monte Carlo model drew each hop's time from the medians and 90th percentiles in [the trace of a write](log-flush.md#one-write-hop-by-hop), with wider ones for a noisy guest, and pauses of 4 ms in a tenth of the hops for steal. These are its median and p99 from the append to the commit, in µs.

| | quiet | noisy | steal |
|---|---|---|---|
| always stamps | 997 / 1,505 | 1,519 / 3,289 | 1,972 / 10,546 |
| never at once | 764 / 1,938 | 1,356 / 3,961 | 2,529 / 13,077 |
| by the late share, with a grace near the fastest flush | 767 / 1,962 | 1,510 / 3,285 | 1,973 / 10,416 |
| **the same, near the median flush** | 763 / 1,976 | 1,475 / 3,606 | 1,986 / 10,270 |

The first estimate followed the fastest flushes, and so gave up on a noisy guest, where waiting still pays. Rounds with stamps also spread further than rounds without, which kept a shard from going back, so they are now allowed two fifths more.
The model shows a cost too: a write whose third log is late waits for the grace, a round trip and a stamp, so the p99 can rise while the median falls.

## What it gained

`peak --on cluster --servers 8 --scale 0.5` ran for 5 s, three times in turn, on a 32-vCPU guest, before and after this rule alone. Replicas then still timed their own saves. In the first pair 0.7% and 1.2% of the time were stolen, and in the others none.

| | two stamps | three logs |
|---|---|---|
| median write, µs | 2,415; 1,911; 1,743 | 2,319; 1,431; 1,391 |
| its p99 | 7,295; 4,735; 3,903 | 9,023; 3,743; 3,455 |
| all calls within 2 ms, % | 99.77; 99.89; 99.92 | 99.66; 99.95; 99.94 |

On a slice at 2,000 pages a second, with its CPUs 84 to 92% busy, the same runs showed no gain: the median write took 6,271, 3,663 and 2,431 µs before, and 5,247, 4,383 and 3,247 after.

## Wrong guesses

- A save that only stamps first carried the current promises, which the host does not write. The replica then took marks for flushed that were not, and a leader sends by those. It now repeats the last promises.
- Each replica first timed its own saves, from asking to the report. On a busy host most of that is waits which a stamp does not add to, so the grace could grow far past what a stamp costs.
- `lab/sim` had gone on charging one flush after the second came back, so its writes were too fast. It now flushes stamps as the server does.
- Adding saves moved every seed of the store's simulation. That showed a snapshot's first chunk waiting out a backoff of seconds after the queue that caused it had gone. The sender now starts afresh when heartbeats become four times faster.
  It also explained a needless pin that the trial had met: a new leader's first snapshot revived a doubt from an earlier term.

## Tests

With the library left to commit at two logs, 21 of the combined search's first 40 seeds fail. The store's simulation holds every commit of every search to three logs or two stamps. Its disks can undo what they have not stamped, which the combined search does in power cuts, and `random_power_cuts_with_two_bad_disks_lose_no_write_unnoticed` does beside a second bad disk.
On real files, `an_undone_flush_beside_an_empty_disk_stops_the_shard` is the case that undid the first single flush.

## A grace of one flush fed itself

The simulated fleet of 1,000, with 16 copies, kept 99.99% of every service's reads in time and still missed the SLO: its median write took 2,207 µs, on a flush of 370. `oversubscribed` at 93% of its uplinks missed for the same reason, which we had put down to the network.

A count of the log thread's turns showed that **72% of them also flushed a stamp.** A disk that serves three replicas of each cache is busy, so a third log is often a flush behind only because it waited for the flush before. That was late, so its shard asked for stamps. Those doubled the turns of three disks, and made other shards' third logs later.
The model that chose the grace had one shard and no queue.

A write also waited twice. A leader began no round until its own disk had flushed the last, and only then did the followers' disks begin their wait.

Each row is one run of `peak --on sim --servers 64 --copies 16 --seconds 0.1`, from the commit "Try a longer grace for the third log, and rounds that wait for no flush".

| grace, in flushes | rounds that go at once | turns with a stamp, % | median write, µs | p99 | writes in 2 ms, % |
|---|---|---|---|---|---|
| 1 | 1 | 72 | 2,063 | 3,503 | 45 |
| 2 | 1 | 5 | 1,767 | 2,927 | 74 |
| 3 | 1 | 1.4 | 1,751 | 2,815 | 76 |
| 6 | 1 | 1.1 | 1,759 | 2,831 | 76 |
| 1 | 4 | 63 | 1,911 | 2,847 | 61 |
| 3 | 2 | 1.4 | 1,719 | 2,639 | 81 |
| **3** | **4** | 1.5 | 1,695 | 2,559 | 84 |

A first rule let any round go while those under way were light. Two of the overload tests failed: a full round then started behind a probe's small one. So the line must be light too, and there must be no backlog. And reads stopped beside two disks of 1.2 s: their followers had committed early entries, so the leader took them for fast and handed over. A leader whose disk is slow therefore gathers its writes as before.

A longer grace alone would make every write wait for a third replica that is always two flushes away, where stamps cost one. So the two questions are now apart. One write waits three flushes, which is about what asking costs. Stamps stop waiting altogether while the third's *mean* lag is over one flush.
The price is that the first write after a follower stalls or dies waits two flushes longer, and that a lightly loaded shard sends a message for each write, up to four at a time.
