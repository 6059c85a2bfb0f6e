# A leader that clients could not reach kept the lead

**How it showed.** One server of twelve was cut off from the gateways, and not from its peers. The 5 shards of 60 that it led saved nothing for as long as that lasted. Reads went on, `/ready` passed, and repair did not act.

**Who found it.** A model that tried ordinary outages on real processes.

**Cause.** A follower only named the leader, and nothing told the leader that writes were missing it.

**Fix.** A follower that has turned a write away says so at its next beat. A leader that hears this three times, over half a second, with no write of its own in between, hands over to that follower. It then declines the lead for 30 s, and twice as long each time that it has to give it up again.

**Options that were not taken.** A follower could forward the write. That would also serve a client which alone is cut off, but it needs a second path for access checks, gates, deadlines and answers, and each write would first wait out an attempt at the leader.
The former leader could wait for proof that clients reach it. But writers keep to the leader that they know, so on a sound network that proof may never come.

**Tests.** `a_leader_that_clients_cannot_reach_hands_over_and_tries_again_ever_more_rarely` and `writers_that_are_merely_redirected_move_no_lead`. The combined search cuts clients off too.

**Cost.** While the cut lasts, each return of the lead stops the shard's writes for about half a second.

**What is left.** If some writers reach the leader, it stays, and the others cannot write.
