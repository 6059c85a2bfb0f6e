# Timeouts in a flood, and gaps after a stall

**Problem.** An overload may have 4 writes in 1,000 time out. The audit's two floods had 5.4 and 4.3, and [three designs for the gates](one-controller-for-writes.md) had not ended that.
And on `faults` a shard once saved nothing for 228 ms, where 200 are promised.

`65d9e3e4` logs every attempt at both ends, every refusal and rest of a gate, and every turn or flush of over 4 ms. Its scripts sort the timeouts, and tell each long gap.
Unless a figure is said to be from a quiet machine, it is from a build with debug assertions, at a load of 50 to 200.

## Where the writes waited

Of the 1,573 writes that timed out in one run of `swamp`:

| | writes |
|---|---|
| were in the leader's log for most of their time | 1,478 |
| were on their way to the leader, or the answer on its way back | 68 |
| had been refused, too late for their caller to hear | 27 |
| were sent with under 15 ms left | 18 |
| were sent with 25 ms or more left | 1,180 |

So a larger margin at the gate could not help. Two things stood out in the bursts.

- **An attempt ended at the earliest deadline of its writes.** A gateway's request holds many connections' writes. In one, a write was due at 15 ms and seven at 23. The answer left at 17, and all eight timed out.
  The others had to ask again, through a gate that the silence had just made strict.
- **The window counted attempts.** A writer that waits gathers more writes, so a smaller window only made each attempt larger. A server's turns then took 10 to 15 ms, and a write needs three or four turns.

## What each change gained

An attempt's call now lasts for as long as any of its writes can use the answer, and each write times out by itself. The request tells the leader its first deadline, so a write that waits in line is still refused in time.
That costs four bytes. A writer sets one timer for its next deadline, where it used to look every millisecond.

An attempt also takes a place for every two writes. One and three were tried, and could not be told apart. With two, a light load's attempts still take one place each.
The stricter margin for requests of a kilobyte is gone, since one late write no longer puts the others at risk.

These are the writes that timed out in all six steps of a flood. Runs in one column were made at the same moment, on 16 CPUs each. The machine's speed changed by half between columns.

| | `swamp` | `swamp` | `swamp` | `flood` | `flood` |
|---|---|---|---|---|---|
| before | 1,204 | 1,120 | | 1,925 | |
| attempts outlive their first write | 1,028 | 503 | | 1,346 | |
| and a place for each write | | | 569 | | 604 |
| and a place for every three | | | 786 | | 335 |

On a quiet machine, in one run each, `flood` had 479 timeouts before and 110 with a place for each write. But it then saved 79% of its best rate at 256 connections, where 80% are promised and it had saved 88%.
That build still had the margin for large requests. The audit's clients rest for 100 ms after any refusal, so refusing 3% of the writes costs a fifth of the rate.
Without that margin, and with a place for every two writes, both floods passed. With 128 and 256 connections `flood` saved 156,000 and 167,000 a second, and `swamp` 68,000 and 84,000. At most 0.1% timed out in those steps.
The same margin had refused 86 to 117 times in each of three bulk loads, in which 0 to 7 writes timed out.

Making a gate strict only once it refuses 20% of its writers, and not 2% (`a4f303aa`), had more timeouts in three pairs of runs out of four.

Sending a long turn's envelopes in its midst was not built. It would shorten each write's wait, but make rounds smaller, and these servers are bound by what a round costs.

## A gateway that is full

Clients that send again at once keep a full gateway refusing. Each refusal is due within a timeout, so 384 pipelines of 16 need 150,000 a second, and many are made at a gate, after most of their cost.
These are thousands saved a second by a gateway on two CPUs, in one run each on a quiet machine. `be6f45c8` has the switches, and none is kept. Nothing timed out.

| connections | 48 | 225 | 384 |
|---|---|---|---|
| as it ships | 151 | 310 | 171 |
| no second line for turns while it is full | 137 | 238 | 156 |
| the connections' threads at `nice` 5 | 136 | 214 | 151 |
| a margin of at most 60% of the timeout, and not 83 | 148 | 315 | 224 |

The last deserves more runs, on full servers too, where a like limit once gave 1.3% of timeouts. Where other programs shared its CPUs, the gateway saved 14,000 to 16,000 from 48 connections and under 1,000 from 900, before these changes and after.

## What a gate did to a stall

On starved CPUs every long gap was the gate's own rests, and no usher had told of a flood. After a silence a gate of one place rested for 8 ms, and twice as long after each further one, up to 500.
By that rule a stall of 160 ms becomes a gap of about 220. A prompt answer to a probe, or a follower's redirection, did not end the doubling, so one more silence brought another 500 ms.

| a rest after silence is | a thousand simulated callers, offered five times capacity, save |
|---|---|
| twice the last, as before | over 80% |
| a third of the silence so far | (29% at twice capacity) |
| all of it | 34% |
| all of it, up to 100 ms or a third | 9% |
| **twice the last, but at most a third of the silence unless the server has told of a flood** | 95% |

So a flood needs the gate's memory of its last turn, and a stall must not have it. Any answer now ends a silence.

An usher could also put its first turn off by 200 ms when only a few callers had met a slow spell. That is read from the code: no trace showed it. The delay now shrinks with the attempts that are open, below 32.

On starved CPUs the longest gap was 5.8 s before and 4.0 s after, in one run each, with a tenth of all calls in time. Most attempts there take longer than a write has, so no gate can help.

Five quiet runs then had longest gaps of 60, 40, 31, 32 and 78 ms, the last two with the seed of the 228. We never caught the 228 in a trace, so its cause is inferred.
In the gaps of 60 and 78 ms no gate rested. While a server was catching up, its shards' saves took 11 ms to over 19, of the 22 that a write has, though no flush took over 6. All five runs were from before a leader cut its snapshot's chunks one at a time.
