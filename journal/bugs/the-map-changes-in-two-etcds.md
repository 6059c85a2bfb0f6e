# The map went on changing in the etcd that it had left

**How it showed.** After `use-etcd` to a new etcd, and before the restarts, a server was repaired in the old one. The servers reached version 8 and ignored the new etcd's version 4. `status` passed, and after a power cut no key could be read.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** Nothing closed the old etcd, and `status` compared etcd only with its own file.

**Fix.** `use-etcd` first marks the old head with `moved_to` and a `write_format` that no release has, so the release before also follows that map and cannot change it. It then writes the new etcd, and opens the old one again if that fails. Writing a new home always opens it, so one etcd under two names needs no telling apart. A follower that finds the mark reads the new etcd, by its file if that has changed, and else with its old login. `status` fails if etcd is behind a server.

**Other options.** Closing alone was tried first. When a server died half way through the restarts, the others never saw its repair, and three of them could not be stopped without it. Deleting the old key would have the stewards refill it. Comparing etcd's cluster ids would not do, since two etcds with the same settings have the same.

A model that tested this fix still made two open homes, from a copy that was older than a move. So a closed source now leads only to where it has moved, and a closed target is opened only from the current home.

**Test.** `a_new_home_gets_the_latest_map_of_the_old_one_which_is_closed` and `a_copy_from_before_a_move_opens_no_second_home`.

**Cost.** Nothing is repaired until a steward has restarted. An old etcd that takes no writes must be stopped first. A steward of the release before logs that it needs an upgrade, where it needs a restart, and no node of that release follows to the new etcd by itself.
