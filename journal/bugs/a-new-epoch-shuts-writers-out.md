# A new epoch shuts writers out

**How it showed.** After `cluster found --force`, a program that had kept running saved about 32,800 writes, each in a new session. Then neither it nor any gateway could write, for as long as the history that was given up.

**Who found it.** A model that tested the store's client of `0be6ce6b`.

**Cause.** A process's idea of a shard's request time only rose, but a new epoch sets that back. Each session then left a record that lasted until the shard had caught up.

**Fix.** A time that is heard later, and is over 3 s lower, replaces the one before. Gateways also have [their own share of the table](short-sessions-shut-gateways-out.md).

Letting every expiry fall would be wrong: the shard would forget a client whose earlier attempt could still arrive, and would run that after its successor. So a client that has had no answer to an attempt keeps that expiry as its least.
Keeping the epoch beside the time was not built, since a refusal gives a time and no epoch.

**Test.** `expiries_follow_a_time_that_has_gone_back_unless_an_attempt_may_still_arrive`.

**Cost.** A session keeps a word for each shard that has left it in doubt, and the shared time is under a lock. Not measured. Sessions that were in doubt across the epoch keep their long records, and a shard takes 32,768 of them.
