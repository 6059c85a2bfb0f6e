# A ninth attempt aborts its caller

**How it showed.** Brief cuts, beside slow reads to a shard of eight replicas, ended the calling process.

**Who found it.** An independent model's test.

**Cause.** A call had room for one attempt at each replica. A read that goes round a stuck lane has two at one, and can then be hedged to the seven others.

**Fix.** There is room for that one too. A detour is made only by a call with one attempt, so there is never a second, and every other attempt goes to a replica that has none.

**Test.** `a_read_that_has_gone_round_a_lane_can_still_be_hedged_to_seven_more_replicas`.

**Cost.** Eight bytes for each open call.
