# A command on a file that was set back succeeded, and did nothing

**How it showed.** An old copy was put in the place of the map's file while the servers ran. `repair`, `remove` and the commands with `--no-wait` changed it and exited with 0, and the servers passed over it without a word.

**Who found it.** A tester of the operator's tools, by reading the code. The author reproduced it with the test below.

**Cause.** Servers take only a higher version than they have read, and nothing asked them which that was. A steward would even change the old file, until its version was high enough to be taken.

**Fix.** A server's status has the version that it has read. `add`, `drain`, `replace`, `remove` and `repair` ask first, and refuse a file that is behind, with what to put back. `status` and the servers' logs say so too, and no steward changes such a file.

**Test.** `no_command_changes_a_file_that_was_set_back_behind_its_servers` and `a_file_that_was_set_back_is_not_edited_by_one_who_has_read_a_later_version`.

**Cost.** With the map in a file, those commands take up to 0.4 s longer if a server is silent. They go ahead if none answers, and with a warning if they lack the secret. `found` and `shard trust` keep their own checks.

A second tester found that `use-etcd` did not make the check, and that the error advised a version that the servers would still pass over. Both are mended.
A third found that `use-etcd` then refused a sound copy once any server followed etcd. It now leaves those servers out, which `servers_follow_the_map_through_tls_*` shows.
