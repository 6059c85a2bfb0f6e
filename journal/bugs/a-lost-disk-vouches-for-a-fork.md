# A lost disk vouches for a fork

**How it showed.** In the simulation, two restored images wrote a longer log than the third's, and one of them then lost its disk. It heard both of the others before they heard each other.
A snapshot then replaced the third's saved writes, with no stop and no copy.

**Who found it.** Not recorded.

**Cause.** An empty disk cannot judge a log, so it took the third's own mark and passed it on. The other image took that to mean that the third had had so much of *its* log, and dropped the hashes that would have told.

**Fix.** A replica whose disk is empty, damaged or short of its mark takes no peer's own mark until it can judge that peer's log. It still takes the rest of their marks.
That left two ways to the same loss: an image that was restored a second time, and so took the third's mark before it knew that it was old, and a damaged disk that had kept its marks from the third's log.
So from a peer that is short of its own mark, a replica takes the third's only as far as that peer has applied, unless it is beyond the replica's own log, where it vouches for nothing.
Such a peer stays short until the other two have admitted it, and by then they have compared their logs.

**Test.** `an_empty_or_old_disk_between_two_logs_does_not_vouch_for_either`, `a_whole_disk_that_is_behind_two_logs_does_not_vouch_for_either` and `a_damaged_disk_of_one_log_does_not_vouch_for_the_other`.
The model keeps all its hashes, and does not have these rules.

**Cost.** A replica that is being filled learns its leader's mark only from the third. An old or damaged disk is a weaker witness against the third, unless it meets the third itself.
