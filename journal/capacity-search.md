# A search for capacity that can be repeated

**Problem.** Searches of one workload on one machine gave from 479 to 2,378 pages a second. One run decided each step of a bisection, and a run can miss
at any rate: one stall of a core, or one slow flush, is enough. A wrong miss near the start halves the result, and no later step can undo it.

**Options.** We tried each on a model, since a real search takes minutes. In it the capacity is 2,700, every run above that misses, and a run below it misses by chance.
The table gives how often three searches agree within 15%, in 10,000 trials, and in brackets the runs that one search takes.

| chance that a good run misses | one run decides | two runs must agree | **and the last miss is decided again** |
|---|---|---|---|
| 10% | 69% (7) | 91% (15) | 99.7% (18) |
| 20% | 42% (7) | 68% (15) | 94% (21) |
| 30% | 24% (7) | 39% (16) | 66% (25) |

A vote alone is not enough, because a search has several steps and one wrong one spoils it. But a wrong miss always ends up as the bound of the result, since every later
rate is below it and holds. So it is enough to decide that one rate again. The second vote comes minutes after the first, which also gets past a spell of noise.

We did not let a rate hold if any of its runs did. That would be steadier still, but the capacity would then be a rate at which the SLO mostly misses.

Each run takes the next seed. With one seed for all, a vote would only repeat whatever that seed's load does, and in the simulator it would repeat the very same run.

**What stays.** Where the SLO holds in only half of the runs at every rate, there is no capacity to find, and searches still disagree. `tries` shows that.
