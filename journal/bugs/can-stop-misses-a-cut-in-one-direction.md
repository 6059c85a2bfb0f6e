# `can-stop` passed when only one follower could call the other

**How it showed.** One server's copy of the map had another's former address. `can-stop` passed for the third, and stopping that one stopped their shard.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** [The check of the link](can-stop-misses-a-cut-between-followers.md) took one answered call for both directions. But each server replicates by calls of its own, to the address in its own map.

**Fix.** Each of the two must call the other.

**Test.** `a_leader_cannot_stop_while_only_one_follower_can_call_the_other`.

**Cost.** Twice the calls. `can-stop` fails if one of the two is too busy for both attempts.
