# `use-etcd` leaves the record behind

**How it showed.** Of three servers, one was down. After a move to another etcd, the other two booted on old disks, and gave 10 old values of 10.

**Who found it.** A model that tested upgrades and moves of the map, on real processes.

**Cause.** The command carried only the map, and servers went on recording in the closed etcd.

**Fix.** The command copies the record before it opens the new home. Servers [record and read where the map is](../one-home.md).

**Test.** `the_record_in_etcd_moves_with_the_map`.

**Cost.** One more key in the new etcd.
