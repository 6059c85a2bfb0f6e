# A chosen replica ties with its peer for ever

**How it showed.** After `trust`, a simulated shard of two replicas never served again. One said that it was chosen, and the other that it was catching up. Both were candidates, in ever higher terms.

**Who found it.** [The combined search](../one-search.md), in seeds 1062 and 3787 of its first 4,000. It was not tried on real processes.

**Cause.** The chosen replica stands whatever its log is. Its peer joins the epoch with the same log, and stands too if it has the lower rank. If their requests cross, each has voted for itself in that term. Both then wait for the same time, and cross again. The slower the link, the longer that lasts.

**Fix.** A chosen replica that stands again skips a term, so its peer can vote for it. A random wait would only make a tie less likely. The peer cannot simply hold back, since nothing tells it that the other is still chosen.

**Test.** `the_chosen_one_of_two_replicas_wins_although_the_other_keeps_standing_with_it`.

**Cost.** None. The first tie still takes 200 ms.
