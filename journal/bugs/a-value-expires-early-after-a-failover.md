# A value expires early after a failover

**How it showed.** A key was saved for 1 s on an idle shard, whose leader died before its followers heard of the commit. The key was gone after 119 ms.

**Who found it.** The review of `98c567c`.

**Cause.** A replica set its clock by an entry only while it did not lead, and never by a snapshot. So a new leader kept a clock from before the idle time, and log time jumped a second past the write.

**Fix.** Every entry that another leader timed sets the clock, and so does a snapshot. A new leader's log time stands still until it has applied all that it inherited.

**Test.** `crates/store/tests/simulation/expiry.rs`. If a snapshot sets no clock, a key that was saved for 5 s goes after 4.5. The standstill has no test that fails without it.

**Cost.** Each change of leader could make values expire up to half a second later than before, until [leaders passed their clock on](a-new-leader-forgives-a-stall.md).
