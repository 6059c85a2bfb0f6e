# A leaver's sound copy was called damaged

**How it showed.** After a drain, `oncue shard export` of the copy in `set-aside/` printed every key, and then failed with "had an empty, damaged or old disk". That happened to 3 copies of 15, and later to 1 of 20.

**Who found it.** A tester of the operator's tools, on real processes.

**A wrong guess.** We thought that the export read the mark of a rank that had become the newcomer's. A build that printed the marks showed that they were right.

**Cause.** The copy that failed there ended at entry 195, as its sound twins in other runs did. Before it was set aside, the leaver heard that a steward had recorded entry 196, and saved that it lacked it. The export took that for an old disk.

**Fix.** The export ignores that record if the log has the replica's own removal, the removal is known to be committed, and the log has not diverged.

**Other options.** To ignore it for every leaver would call an old disk whole once a map had told it of its move. So a leaver that stopped short of its removal can still be called old.

**Test.** `a_later_record_accuses_a_leaver_only_if_it_lacks_its_own_committed_removal`.

**Cost.** None. Running replicas and what they store are unchanged.
