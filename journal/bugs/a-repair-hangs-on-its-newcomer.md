# A repair hung for good on a newcomer that answered and could not be filled

**How it showed.** A dead server's replica was sent to a server that had lost its way to etcd, or to the shard's leader. After 90 s the move still stood, and the shard had two replicas. A drain in the same state was called off every ten seconds, and then asked of the same server again.

**Who found it.** A tester of the operator's tools.

**Cause.** A move does not age while it waits for a replica that is away, and the dead leaver counted as one. And the stewards remembered no failure, so the lightest server was always the same.

**Fix.** Only a replica that stays is waited for. Each steward notes a newcomer whose move has been stuck for five seconds, and for five minutes makes it the last choice: among those that have failed for a shard, the one that failed longest ago comes first. A server that started before a cache was added is sent none of that cache's replicas that must leave another.

**Test.** `a_repair_gets_past_newcomers_that_answer_and_cannot_be_filled` and `no_replica_is_sent_to_a_server_that_started_without_its_cache`.

**Cost.** A server that has failed one move may get less than its share of that drain or repair. Failure domains still come first, so a replica keeps trying the only server of the domain that it needs.
