# One absent server stops the fleet

**How it showed.** After a power cut, one machine did not boot. Fifteen seconds later none of the others was ready, with 10, 30 and 100 servers alike, and none would be until an operator drained it.

**Who found it.** A measurement of real processes at `67ca83f`. The wait was documented.

**Cause.** Nothing bounded where a shard could have moved, so a start [waited for every active server](silent-witnesses-are-given-up.md). It also called each itself, which is a million calls for 1,000 servers.

**Fix.** The stewards ask for a shard's next move only once nearly every server has saved its last. A start then does without a tenth of the servers, shard by shard, and the stewards make its calls for it. [The design](../absent-servers.md) has the options and the limits.

**Test.** `shards_that_have_their_replicas_serve_although_a_few_servers_do_not_boot`, the other tests in its file, and `lab/model/tests/power_cut_model`.

**Cost.** A shard that has moved cannot move again while over a tenth of the active servers are down and not drained. If the absent servers are the only ones that know of a move, they are no longer waited for.
