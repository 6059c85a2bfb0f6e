# A host serves a shard that it has given up, while etcd is silent

**How it showed.** A host announced fewer shards while etcd was frozen, and then dropped the data of the others. It went on running writes for those for three or four seconds.

**Who found it.** A tester of the clients and connectors, on real processes.

**Cause.** The thread that renews an announcement shared in what the host serves, and outlasted the announcement until its calls to etcd had timed out.

**Fix.** That thread's hold is a weak one.

**Test.** `a_host_gives_up_a_shard_at_once_though_etcd_is_silent`. The same hold could make the old announcement the last to end, if its replacement was withdrawn meanwhile, and then the host kept
the old shards for good: `a_host_that_withdraws_while_etcd_is_silent_does_not_go_back_to_its_old_shards`.

**Cost.** None.
