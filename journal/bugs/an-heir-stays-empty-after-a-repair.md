# The heir of a server that repair has emptied stays empty

**How it showed.** A machine died, its shards were copied again, and later `oncue cluster replace` named its heir. That stayed empty, and every shard kept two replicas in one rack.

**Who found it.** A tester who attacked the fleet's fixes, on real processes.

**Cause.** An heir got only what the old server still held, and nothing fills an active server.

**Fix.** When the old server leaves the map, its heir is filled as an added one is. A second tester found that this missed `oncue cluster remove`, which now does the same.

**Test.** `the_heir_of_a_server_that_repair_has_emptied_gets_its_share`.

**Cost.** Moves can go on after `replace` has returned.
