# An export prints writes that were never saved

**How it showed.** A leader took a `set` while its followers were paused, and its client was told `timeout`. All three were killed. The leader's export printed that value in place of the saved one, and succeeded.

**Who found it.** A model that read the journal for known faults. [The design](../doubtful-values.md#an-export) had accepted it.

**Cause.** An export ran the whole log, since a replica learns only later that an entry is committed, and saved that only with its next entry.

**Fix.** A write is printed only if the copy shows that it was committed. The others go to `--doubtful`, and the export fails. These show it:

- the commit index in the replica's promises. In a damaged log only that of the entry's own term or an earlier one counts, since a lost batch may have replaced the entry;
- in a copy that is set aside, an empty file whose name has the last entry that the running replica knew to be committed;
- being the shard's only replica.

That alone would make every idle shard's last write doubtful. So every 400 ms, and every 10 ms as it stops, a server saves the commit indices that lag.

**Tests.** `a_write_that_only_its_leader_has_is_doubtful_and_a_saved_one_is_not`, `a_replica_that_falls_idle_saves_that_its_last_write_is_committed` and `an_entry_is_unconfirmed_beyond_the_commit_or_if_a_lost_one_may_have_replaced_it`.

**Cost.** The last saved writes of a replica that is killed within 400 ms of them are doubtful too, and so are an idle shard's last in a folder of 0.2.0. The disk is the same whether or not a follower flushed them, so no export can tell. Tests that export a replica which was killed or frozen just after its writes now let the last one be doubtful.
A server that has writes flushes up to 2.5 more batches a second, which was not timed.

**What the fix broke.** A set-aside copy that has rotted is mended with a snapshot from memory. That may no longer take in the entries beyond the commit, which would pass for saved. So rot in just those lost them from the copy, although they may have been acknowledged, and 0.2.0 kept them. A model that wrote none of the code called that a step back.
They now go to a second log in the copy, `unconfirmed/`, and an export gives them as doubtful. The copy's own log cannot take them, since the library writes no entry before a gap. An export by 0.2.0 does not read that folder. The test is `an_overruled_replica_keeps_a_rotten_write_that_it_did_not_know_to_be_saved`.
