# A killed caller delayed a server's drain by 2 s

**How it showed.** After eight callers had each read a key and gone without a word, SIGTERM took 1.9 to 2.0 s to drain a server. Half a second is promised, and the manual had gained an exception.

**Who found it.** A model that compared the manual with its earlier promises.

**Cause.** A drain [repeats each answer until it is acknowledged](a-drain-loses-answers.md), or its caller has been silent for 2 s. A large write or its answer, if half sent, held the drain until its deadline.

**Fix.** Answers are repeated from the start of the quarter second of notice. `oncue serve` gives up on a request once it has waited 100 ms for a caller that says nothing, so one that died before the drain costs no time. The same drain now takes 0.38 to 0.41 s.
Its callers can ask the shard's other servers. A service's callers cannot ask another for a write's outcome, so a service waits as before, within its 10 s.

**What failed.** One clock for all callers took 0.46 to 0.56 s, since the live ones kept winding it until the notice ended.
We did not build a knock at the caller's port. It says nothing of one that is cut off, and a NAT can refuse it for one that is alive.

**Test.** `a_caller_that_is_cut_off_holds_up_no_drain_that_has_little_patience`.

**Cost.** A caller of the store that is cut off for those 100 ms, or loses five sends of an answer, gets none from this server. Answers that are not yet acknowledged are sent again every 25 ms of the notice.
