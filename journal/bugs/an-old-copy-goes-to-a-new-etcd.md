# `use-etcd` put an old copy in a new etcd, and `drain` then lied

**How it showed.** Shards had moved since the operator's last command. `use-etcd` put their file in a new etcd. `drain` then called three servers drained that held every replica, and `remove` passed. Once those were wiped, none of 60 saved values was on any disk. A copy that still named the old etcd gave the same false answer.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** Commands asked the servers for a later map only if the map was a file. The old etcd was never read, and an empty one took anything.

**Fix.** `use-etcd` starts from the old etcd's map, if that is later. Every command that changes the map asks the servers, wherever it lives. A version can be raised by hand, so `use-etcd` also compares the replicas' rosters, and `drain`, `replace` and `remove` fail while a roster that the map lacks names the server.

**Other options.** Reading the old etcd is not enough, since it may be lost. Asking the servers is not enough, since they may be stopped.

**Test.** `a_new_home_gets_the_latest_map_of_the_old_one_which_is_closed` and `no_command_believes_an_etcd_or_a_copy_that_is_behind_the_servers`.

**Cost.** Each command calls every server, and waits under half a second for each 128 that are silent. With no secret, or no answer, it goes by the map as before.
