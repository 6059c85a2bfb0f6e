# A slow follower keeps its replacement from being filled

**How it showed.** Under almost no writes, a server behind a link of 8 Mbit/s was replaced. The sound newcomer stood at two of six shards for 25 s. With the old server dead it had all in 4 s.

**Who found it.** A model that wrote none of the code, with real processes. No release had it.

**Cause.** A transfer counted as up to 16 MiB of the [budget for catch-ups](../memory-pools.md) for as long as it lasted, even if it held nothing. None begins above half of the budget, and none is given up below the whole, so nobody took turns.

**Fix.** That reservation lapses after 2 s. From then on a catch-up counts as what it holds. The newcomer had all six shards within 4 s.

**Test.** `a_slow_follower_of_idle_shards_does_not_keep_the_budget_crowded`.

**Cost.** More transfers to a slow follower may run side by side. If heavy writes then begin, more are given up.

**What is left.** If writes stop while a slow follower really holds over half of the budget, others wait until it is done. This was read and not run.
