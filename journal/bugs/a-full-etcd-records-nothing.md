# A full etcd records nothing

**How it showed.** Of three servers, one was down, and etcd's space alarm was up. The other two saved writes, booted on old disks, and gave 10 old values of 10. The only sign was one line in a log.

**Who found it.** A model that tested upgrades and moves of the map, on real processes.

**Cause.** etcd refuses the record, and a start believes the stale one. [Nobody else remembers](three-servers-forget-what-only-two-knew.md). Writes during an outage of etcd have the same gap.

**Fix.** None, so this is open. `cluster status` now says that etcd is full.

**What was weighed.** None of these was built. A start could wait while etcd is full, but would give the same old values once the alarm had ended. A pair could refuse writes that it cannot record, but calls are promised to go on without etcd.
A full etcd still deletes, so a pair could delete a key to say that the record is incomplete. Every recovery would then need an operator, with sound disks too, and the store has no such state yet. That is the one to try.

**Test.** `two_old_disks_give_no_answer_although_etcd_is_full`, `the_status_says_that_a_full_etcd_records_nothing`.

**Cost.** The status makes one more call to etcd.
