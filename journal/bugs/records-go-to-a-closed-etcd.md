# Records go to a closed etcd

**How it showed.** Of three servers one was down. A move was interrupted and run again. Writes after that were not recorded in the new etcd 4 s later, and two old disks then gave old values, in 5 runs of 6. By reading, the tester also saw that nodes never left a dead etcd for the one in their changed file.

**Who found it.** A model that tested the change which [gave each process one home](../one-home.md), on real processes.

**Cause.** A server recorded wherever its follower had settled, and that rests for up to 8 s after failures. And each search for the home ended if the old etcd did not answer.

**Fix.** Each round of recording looks for the home itself, and stores all again in a new one. An etcd that is down is left as an empty one is: by the mark that it last showed, or by the changed file. A server that [cannot reach the new etcd](a-process-can-miss-a-move.md) still records nothing there.

**Test.** `a_server_records_in_the_new_home_before_its_follower_is_there`, `a_server_whose_old_etcd_is_dead_records_in_the_one_that_its_file_names`.

**Cost.** One more small read in each round, while a shard that etcd records lacks a replica.
