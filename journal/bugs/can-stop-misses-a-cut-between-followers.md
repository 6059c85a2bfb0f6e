# `can-stop` passes for a leader whose followers do not reach each other

**How it showed.** One link between two of five servers was cut. `can-stop` passed for a third, and stopping that one stopped the ten shards that the three shared.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** It asked whether the others were ready, and two followers are ready without ever hearing each other.

**Fix.** When all else passes, one of the two servers that each shard would be left with is asked to call the other. If that fails, the other is asked to call back. If neither call gets through, it fails and names the link. [Both must get through](can-stop-misses-a-cut-in-one-direction.md) now.

**Test.** `a_leader_cannot_stop_while_its_followers_do_not_reach_each_other`.

**Cost.** A new method of the store's service, in wire version 9, and one more round of calls for each `can-stop` that passes.
