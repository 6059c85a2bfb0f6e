# An outage of etcd ended a trial

**How it showed.** A host with a new number of shards was first at an emptied etcd, which then was down for 21 s. Callers left the live old hosts, which had had 3 s of their 20 to return. 3 runs of 3.

**Who found it.** A model that tested the names, and had not written them.

**Cause.** The [trial](an-emptied-etcd-passes-for-a-new-one.md) was timed by the host's clock alone. So were the wait for vanished hosts, and a running caller's two waits.

**Fix.** All four leave out whatever exceeds 2.9 s between two answers from etcd, which is the longest wait between renewals. So up to that much of each outage still counts.

**Options that were turned down.** If a wait began again after each silence, it would never end at a slow etcd. To count only failed calls would miss a paused process.

**Test.** `an_outage_of_etcd_does_not_use_up_the_old_hosts_time_to_return`.

**Cost.** If the old hosts are really dead, callers reach the new ones up to 20 s later after an outage.
