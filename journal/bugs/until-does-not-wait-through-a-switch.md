# `Page::until` does not wait through a change of the shard count

**This is open.**

**How it shows.** A page gave its calls 2 s with `until`. In a pause of 0.4 s, over 130 ended as `Busy(Declined)` after about 20 ms. With `with_deadline` none did.

**Who found it.** A model that wrote none of the code, on real processes.

**Cause.** `until` moves the deadlines of unsent calls, but the spare that each keeps for being sent on has the old one.

**What is left to try.** Give a spare its deadline when the round is sent. That has not been tried.

**Test.** `a_declined_call_waits_for_its_new_shard_until_the_pages_deadline` is expected to fail.
