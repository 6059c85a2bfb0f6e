# etcd and the stewards keep different maps of one version

**How it showed.** etcd was set back by one version, and `drain` changed it from a file that was no later. It then had the stewards' version, with other content. No steward took it or replaced it, so the drain was never carried out, and the command waited for ever.

**Who found it.** Not recorded.

**Cause.** A writer whose change left its map as it was wrote nothing if etcd had the same version.

**Fix.** It compares the content too. If that differs, it writes its own map under the next version, which all followers take. So the stewards' map wins, as it does over a lower version, and a command that still waits says that its change was undone.

**Test.** `a_steward_mends_an_etcd_that_was_set_back_and_has_reached_its_version_again`.

**Cost.** None.
