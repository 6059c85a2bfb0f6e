# A host at a reused address answers for its predecessor's shard

**How it showed.** A killed host stays listed for 20 to 50 s, or until a file changes. A host with other shards that took its address got its keys, and said "not found" or saved them.
In a file of DNS names it lasted for as long as the old name was missing.

**Who found it.** The review of `98c567c`.

**Cause.** A call did not say which shard it was for. And a name that no longer resolved kept an address that another name had been given.

**Fix.** Every shard that `Hosts` gives carries a `Part`: the service's name, its number of shards and the shard's. That rides in the request's trailer, beside the trace context, so attached services have it too.
Before any handler runs, the host compares it with what its process has announced for that address, and declines the rest. That includes the time between its start and its announcement.
A name without an answer loses an address that another name has gained since.

**Test.** `a_host_at_a_reused_address_runs_no_call_for_a_shard_that_it_has_not_announced`, `a_host_declines_the_shards_that_its_next_announcement_leaves_out`, `an_address_that_dns_now_gives_to_another_shard_gets_no_keys_of_the_old_one`.

**Cost.** The wire format changes: such a request grows by 22 bytes, and a traced one by 1. A host of a sharded service must now call `announce` even with a file, and in the process that runs the service.
One that does not has its calls declined, and logs why after 10 s. The time for the check was not measured.
