# A lost disk vouches for a fork

**How it showed.** In the simulation, two restored images wrote a longer log than the third's, and one of them then lost its disk. It heard both of the others before they heard each other.
A snapshot then replaced the third's saved writes, with no stop and no copy.

**Cause.** An empty disk cannot judge a log, so it took the third's own mark and passed it on. The other image took that to mean that the third had had so much of *its* log, and dropped the hashes that would have told.

**Fix.** A replica whose disk is empty, damaged or short of its mark takes no peer's own mark until it can judge that peer's log. It still takes the rest of their marks.
A whole disk that is merely behind still passes them on, but a pair cannot save a fork's writes and leave one of the two behind the third, unless that disk goes back once more.

**Test.** `an_empty_or_old_disk_between_two_logs_does_not_vouch_for_either`. The model keeps all its hashes, and does not have this rule.

**Cost.** A replica that is being filled learns its leader's mark only from the third.
