# A steward that had been cut off refilled etcd with an old map

**How it showed.** A steward was cut off and repaired. etcd was lost, the other stewards restarted, and the cut healed. `status` passed, and `drain` made no progress and gave no reason.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** A steward that had once read etcd refilled it whatever the servers had read since.

**Fix.** It refills only if no server reports a later version. Its survey may be from during the cut, so one that hears only a minority listens for five seconds more.

**Other options.** Requiring a majority would keep the stewards from mending an old etcd while most servers are off, which is when former servers believe it.

**Test.** `a_steward_with_an_old_map_does_not_refill_etcd`.

**Cost.** Five seconds, if most servers are silent. If every steward missed the last change, the operator runs `use-etcd`.
