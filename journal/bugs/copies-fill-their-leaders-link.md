# Feeding read copies can crowd out writes

**This is open.**

**How it shows.** On links of 100 Mbit/s, one shard's writes took 47% of its leader's link, and all were saved. After `cluster copies 16` that link was full, and 23 to 57% of the writes failed. With eight copies, and a leader at 37% of 200 Mbit/s, up to 7% failed.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** A voter sends each write once more for each copy that pulls from it, and nothing paces that. Pulls have the top rank, so nothing sheds them, and a copy that is behind asks again at once. A copy chooses its voter without regard to which one leads. So the appends to followers queue behind the answers to copies.

**What is left to try.** Prefer followers as sources. Give each server a share of its link for feeding copies, and answer `Later` beyond it, so that copies fall behind and pass their reads on. Neither has been tried.

**Test.** `a_leader_sends_its_copies_less_than_it_sends_its_followers` is expected to fail. It counts the bytes that a simulated leader sends, on a link with no limit. A test of the share would need a slow link.
