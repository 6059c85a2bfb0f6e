# Feeding read copies can crowd out writes

**How it shows.** On links of 100 Mbit/s, one shard's writes took 47% of its leader's link, and all were saved. After `cluster copies 16` that link was full, and 23 to 57% of the writes failed. With eight copies, and a leader at 37% of 200 Mbit/s, up to 7% failed.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** A voter sends each write once more for each copy that pulls from it, and nothing paces that. Pulls have the top rank, so nothing sheds them, and a copy that is behind asks again at once. A copy chooses its voter without regard to which one leads. So the appends to followers queue behind the answers to copies.

**Fix.** A server's voters share a ration of a quarter of its link. An answer to a pull ends where that does, and a copy that lacks entries is told `Later` while it is used up, so it does not ask again at once. A copy that lacks nothing still has its lease renewed. Fills at first got only what pulls left, which [starved them](a-rationed-fill-begins-again.md). Holders of 0.2.0 know `Later`, so they are bound too.

A holder also puts a shard's first voter last. That alone did not pass the test: at a start the leader is the first that can serve, and a copy stayed on such a detour for 2 s. It now leaves the leader after 100 ms.

**What was not built.** A share that follows the link's queue would let copies use an idle link, and would also protect writes that take over three quarters of theirs. But handlers cannot see that queue, and at the peak it is often long without harm.

**Tests.** `a_leader_sends_its_copies_less_than_it_sends_its_followers` and `copies_fall_behind_rather_than_take_over_a_quarter_of_a_voters_link`. The case on real processes now saves its writes too.

**Cost.** Copies fall behind once they need over a quarter of a link, even if the rest is idle. One busy shard then also holds back the copies of that server's other shards that are written to. Many servers that fill from one voter share its quarter. A follower learns of a commit about one hop after its leader.
