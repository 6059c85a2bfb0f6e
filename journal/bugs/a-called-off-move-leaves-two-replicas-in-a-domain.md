# A move that was called off left two replicas in one domain for good

**How it showed.** Two servers were added in a third rack, and one died as it was filled. Two of eight shards kept two replicas in one rack, although the other had room.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** The other server counted those moves as made, wanted nothing more, and became active. Only a server that is being filled parts replicas.

**Fix.** A server stays in that state while another's move is open whose shard it could part.

**Test.** `a_new_domain_parts_every_shard_although_one_of_its_servers_dies_as_it_is_filled`.

**Cost.** Servers that are added to one new domain become active together.
