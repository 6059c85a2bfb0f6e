# One absent server stops the fleet

This is open on purpose under 20 servers. [From 20](../dead-machines.md), a power cut does without a tenth, and the risk below is accepted.

**How it showed.** After a power cut, one machine did not boot. Fifteen seconds later none of the others was ready, with 10, 30 and 100 servers alike, and none would be until an operator drained it.
At `0be6ce6b` the same still happened if another server had a new disk, or had been added meanwhile.

**Who found it.** A measurement of real processes at `67ca83f`. The wait was documented. A model that tested `0be6ce6b` found the second form.

**Cause.** A start [waits for every active server](silent-witnesses-are-given-up.md), since any of them may know that the shard has moved.

**What was tried.** `0be6ce6b` [did without a tenth of the servers](../absent-servers.md), if the others had saved maps. That [gave old values](the-only-witness-is-passed-over.md), and was withdrawn for servers whose machines have rebooted.

**Why no rule does both.** Take any number of servers, one of which is X.

1. The power fails at noon. All boot but X.
2. Every disk but X's, and the map, are copied at noon. The shard then moves, and saves writes. The power fails, the copies are put back, and all boot but X.

Every running server has the same bytes and hears the same messages in both. To serve in the first is to give old values in the second. A new disk among them only takes evidence away, so the second form is no easier.
The argument needs the map to go back too. It does not show that the wait is needed beside an etcd that is never restored, or when no machine has rebooted.

**What holds.** The status names the server to start or drain, and draining it lets every shard go on with no new epoch. In the second history that gives old values, and the status warns of it.
Among five or more, servers whose machines have stayed up still speak for a few absent ones, except for [a recorder in a recovery election](a-dead-recorder-stops-restarted-processes.md).

**It needs no power cut.** A machine that reboots while a server is absent cannot hear that one, so it speaks for nobody until that server is back or drained. With a map file, one of twelve servers died, three others rebooted in turn, and then three processes restarted together. The 3 of 36 shards that those held stopped, although none had a replica on the dead server.

**Tests.** `shards_that_have_their_replicas_serve_although_one_of_five_servers_does_not_boot` and `restarted_processes_serve_although_others_have_rebooted_while_a_distant_server_is_absent` are expected to fail. `shards_that_have_their_replicas_serve_although_a_tenth_of_24_servers_do_not_boot`, `after_a_power_cut_the_status_names_the_absent_server_and_draining_it_ends_the_wait` and `servers_whose_machines_have_stayed_up_speak_for_a_few_that_are_absent` pass.
