# Spells of overload at 75%

## The problem

A slice of `peak` at 2,000, with 16 copies and bundles, uses about 74% of its cores. Yet [two runs in five](rig-with-copies.md#the-target-is-missed) refused 18,000 to 92,000 calls, in spells of about 100 ms. A server with a spare quarter should be over a stall of 2 ms within 6 more.

The commit "Trace each millisecond of a slice, and try ways to end a spell" has a trace of some 60 events for each millisecond, at both ends and in the simulator, and every option below as a switch.

## Bundles fell apart

The simulator's default costs put that slice at 39%, where nothing happens. With 19 µs for a send, 6 for a receive and 3 for a look-up it is at 74%, and a stop of 1 ms could start a spell of 64. These are sends in each millisecond:

| | answers | grants | notices | wait in the socket, µs |
|---|---|---|---|---|
| calm | 195 | 50 | 0 | 35 |
| in the spell | 290 | 60 | 20 | 300 |

**The same calls needed half as many sends again.** Once a lane was 250 µs behind, a brief read of a service that was over its share was queued, apart from the others of its datagram. Some service always is over its share, and each part then had a send of its own.
That took the load past 100%, which kept the lane 250 µs behind. So the server had a second stable state. Without bundles every read has its own send anyway, which is why no earlier rig showed it.

These are single simulated runs of 0.4 s, with no hot key. All 16 cores stop every 100 ms. Each row adds to the one above.

| | stops of 1 ms at 78%: calls over 2 ms | stops of 3 ms at 74%: over 5 ms; refused | no stops, at 91%: over 2 ms |
|---|---|---|---|
| before | 1,607 | 10,355; 1,403 | 10,419 |
| a few reads ride with a neighbour's send, granted reads run at once, and the bound on what a core keeps is for each caller | 1,125 | 7,883; 48 | 695 |
| **a deferred read runs from its probe** | 611 | 4,159; 0 | 675 |

And each taken out of that last row:

| without | | | |
|---|---|---|---|
| the ride | 841 | 6,034; 326 | 6,516 |
| the bound for each caller | 559 | 3,927; 0 | 962 |

Running granted reads at once was tried alone on two other seeds, where it took the first column from 1,423 to 1,184. After a stop of 3 ms the cores are now full for 11 ms, where 9 is the least.

| who may ride | result |
|---|---|
| every brief read | As good, but a flood of brief reads would then pass every queue. |
| all of a datagram, if any of it is within its share | As good. But one neighbour's read would carry 100 µs of a flood's. |
| all of a datagram that has several services | As good, with the same hole. |
| **each service for as long as a send takes, if any read is within its share** | A flood can add no more than that to a send which is made anyway. |

Beside a bundled flood of three and eight times one cache's load, the worst neighbour missed 17 and 19% before, and 18 and 21% now. That host has too few cores for the neighbours' own guarantees, so it says little.

A probe's bytes [once did this for every deferred request](onset.md#each-rule-taken-out-alone), and that was deleted since stops of 12 ms did not miss it. After a short stop most probes are still fresh, and now only a read that could run at once comes back.

Sending no notices for brief reads, and granting more of a caller's reads together, gained under a tenth, and are not shipped.

## On a real slice

Spells came in only three traced runs of ten, so these have a stop of all 16 cores for 2 ms, 16 times in 5 s. They are two rounds in turn on an AMD guest, with a tenth of the keys. Steal was up to 1.9%.

| | calls in 2 ms, % | `Busy` | the longest spell, ms |
|---|---|---|---|
| before | 93.78, 93.19 | 91,364, 98,747 | 106, 96 |
| **the changes above** | 99.05, 99.20 | 0, 27 | 30, 28 |
| those, and a stalled lane is reported only after 200 µs | 99.22, 99.32 | 191, 0 | 23, 19 |
| the changes above, and it is never reported | 84.79, 96.61 | 185,068, 34,305 | **4,901, 961** |
| never reported, and busy cores take a lane over after 600 µs | 99.20, 98.89 | 0, 2,129 | 20, 81 |
| never reported, and the link is reckoned a fifth slower | 99.35, 99.25 | 0, 0 | 16, 18 |
| never reported, with fewer notices, and answers of 4 KB never wait for the link | 99.27, 92.29 | 0, 97,932 | 10, **2,555** |

The stops themselves make about 0.5% of the calls late. None of the last five rows is shipped, since two runs do not show any to be better than the second.

## A queue that was too long to drain

The spells of seconds were another stable state. In the longest, sockets waited 79 µs, and the link was 53% used with a queue of 3 µs. Yet 33 responses joined a queue for the link in each millisecond, and found 467 ahead of them. Lanes' locks were held against other cores for 832 µs of each, and 40 calls were lost. That is about one lane's calls.

So nearly every response of one lane waited there until its deadline. The code has two ways to that, and both are closed.

- **Responses were released only when a lane had nothing else to send.** One that is behind always has a refusal, a notice or a small answer. While the queue is not empty, every other response must join it. Now it is also looked at once it has been left for 400 µs.
- **A long queue made each step slow.** Each response that joined or left worked out the allowance of every other, and the rest moved up in memory. The choice is now among the 16 eldest that are not late, the 16 newest and one late one. With 467 waiting it takes 0.5 µs, where it took 4.0 with warm caches. An exact order would need a heap for each service, and was not built.

We first blamed the second alone, but 4 µs is too little for a lane that gets a response every 30. The cause is read from the trace and the code. [Later runs](near-the-target.md) had no long spell. The simulator has no locks and charges a fixed time for a step, and has not shown this state.
Reports of a stalled lane seem to have hidden it, by sending the lane's reads elsewhere.

## What a good run misses

A run with no spell keeps 91 to 93% of its pages whole, so about 800 calls of three million take over 5 ms. Two traced runs at 2,300 without a spell had 19 and 145 reads and ranking calls over even 2 ms. So we take those to be writes, of which a run has 7,200.

## What is left

- **What stops all cores.** One traced run had a stop of 1.3 ms in which every core was inside a send, and none was off its CPU. We guess that the hypervisor had stopped the core which held the shaper's lock.
- **A stop of 2 ms still makes about 1,200 calls late.** Those that have waited 1 ms may not run, and new ones pass them.
- **Simulated `herd`** with 16 copies on 64 servers still admits and sends back 176 calls of 381,300, where it was 234 and 38 are allowed.

## Wrong guesses

- **That false reports of a stalled lane fed the spells.** One run had 33,000 reports and 59,000 hedges for them, of which the server ignored 51,000. Without the reports it was worse.
- **The hot key.** In the simulator it did start the worst spells, since a simulated slice has one shard. The real one has 16, and gave at most 8 hot answers in a run.
