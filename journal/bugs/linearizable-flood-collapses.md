# A flood of linearizable reads collapsed a cluster

**How it showed.** With three servers of one core and 30 shards, one process kept more and more such reads open. From 2,000 on, next to none was answered, and most of
another caller's sparse writes failed.

**Who found it.** Not recorded.

**Cause.** That of [the flood of writes](write-flood-collapses.md). Their calls to the leader have the top rank, nothing limited how many were open, and each silence or refusal made another.

**Fix.** They wait at their sender, at [gates](../../docs/control.md#concurrency-limits-for-writes) apart from those of writes. A refusal for load no longer sends one to another replica.

**Test.** `a_linearizable_read_waits_at_a_full_gate_and_gives_its_place_back`.

**Cost.** A read can be `Busy` at its gate, also [short of capacity where threads wait for CPUs](gates-close-on-servers-that-wait-for-cpus.md). The best rate on quiet CPUs was not measured.
These are single runs of 2 s, in one process on crowded CPUs:

| reads open | answered, before | after | timed out, before | after | other caller's writes saved, before | after |
|---|---|---|---|---|---|---|
| 200 | 179 | 8,511 | 14,967 | 246 | 5 of 94 | all 244 |
| 2,000 | 1 | 13,355 | 115,585 | 228 | 3 of 105 | all 280 |
| 10,000 | 2 | 32,941 | 30,880 | 424 | 125 of 211 | all 293 |
