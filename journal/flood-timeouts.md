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

Sending a long turn's envelopes in its midst was not built. It would shorten each write's wait, but make rounds smaller, and these servers are bound by what a round costs.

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
