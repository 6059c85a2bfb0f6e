# `trust` passed over a newcomer that had the better log

**How it showed.** Two disks were lost while a filled newcomer waited for the third replica. `trust` accepted the third, never named the newcomer, and
cancelled its move.

**Who found it.** The review of `98c567c`.

**Cause.** It compared only the shard's members.

**Fix.** It compares every replica that answers. If one that is moving in or out has more, the chosen replica [copies those entries](../joining-an-epoch.md). If it is too far behind for that, `trust` refuses, and says how to keep that one's keys.

**Test.** `a_replica_is_not_trusted_over_a_newcomer_that_has_more`.

**Cost.** The operator must then stop, export and drain that server first. A newcomer cannot itself be trusted.
