# A server that returned while its replicas were moving away was never filled again

**How it showed.** The only server of one rack was given up, and came back while its shards were being copied. It was marked active at once, the moves finished, and it had no replica for good, with each shard twice in another rack. So too if `add` undid a drain, or brought a new server to that rack, in the middle of the moves.

**Who found it.** A tester of the operator's tools.

**Cause.** A server that is being filled looked at where the shards were, and not at where they were going. It saw nothing to take, and nothing fills an active server.

**Fix.** The placer sees every shard as it will be once the moves under way are done, as it already did the loads. A server also stays `filling` while it holds a replica that is leaving or has left, since that copy takes the memory which the same replica would need.

**Test.** `a_server_that_comes_while_replicas_are_leaving_its_domain_is_filled`.

**Cost.** The moves away are not called off, so those replicas are copied twice, and share a domain in between. `add` waits for both.
