# A flood of large writes passed for stuck shards

**How it showed.** Four servers shared two CPUs, and 64 connections set values of 500 KB. No shard was stuck, but nearly half of all attempts passed their gate in the places that
[a stuck shard has beside the window](stuck-shards-hold-a-gates-places.md), where their silences were not counted.

**Who found it.** Not recorded.

**Cause.** A silent shard is stuck if another's write is prompt, and none is prompt for 100 ms after a save that met a queue. In such a flood few writes are saved, so a small one that
happened to meet no queue made every silent shard stuck for a second.

**Fix.** A refusal that met a queue counts as such a save does.

**Test.** `a_shard_is_not_taken_for_stuck_where_refusals_meet_a_queue`.

**Cost.** None was measured. In eight alternating steps of 1.5 s each, the attempts in such places fell from 3,363 to 1,061, the writes saved rose from 25 a second to 38, and timeouts fell from 10.8% to 8.3%.
The shards' terms rose by 15 in the steps without it and by 31 in those with it. [The timeouts](large-floods-pass-the-gates.md) and [the elections](heartbeats-wait-behind-large-writes.md) had other causes.
