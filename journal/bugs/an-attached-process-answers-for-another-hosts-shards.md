# A process that is attached to two hosts answers at each for the shards of both

**How it showed.** It announced one shard for each host. A caller whose list was out of date sent the second shard's call to the first host, and the first host's service ran it.

**Who found it.** A tester, as a lead. The author reproduced it.

**Cause.** An attached service knew no address of its host, so [the check of a call's shard](reused-address-answers-for-another-shard.md) took whatever its process had announced.

**Fix.** A host tells its address and its aliases to a process that attaches, and the check is the same as for a linked service.

**Test.** `a_process_that_is_attached_to_two_hosts_answers_at_each_for_its_own_shards`.

**Cost.** The protocol for attaching changes, in its unreleased version 6. An attached service must announce its host's true address, even with a file. Two hosts that listen on every address and the same port,
each in a network namespace of its own, were not told apart by that.

**A second fix.** Such a host now also tells the addresses of its interfaces, up to 64, as they are at its start. An announcement of an address that another attached host has, and this one lacks, is not this one's. An ID for each host would not do, since an announcement names only an address.
The test is `two_hosts_on_every_address_and_one_port_each_answer_for_their_own_shards`. An address that neither host had at its start still counts for both.
