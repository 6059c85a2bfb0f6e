# A stale time drops a `noreply` write

**How it showed.** One server had been cut off from its peers for 66 s, and another stalled for 0.3 s. A new gateway dropped one of ten `noreply` writes at once.

**Who found it.** A model that tested the store's client of `0be6ce6b`.

**Cause.** Any trusted replica answered a probe with its own request time, however old. The gateway's request had therefore expired when it was made. After one lost answer, the leader's `Expired` seemed to mean that the shard had forgotten it.

**Fix.** Only a replica that may answer reads, or a leader that is followed, says `Expired`. Any other says `NotLeader`.

**Test.** `a_replica_that_is_cut_off_tells_no_client_its_old_time`.

**Cost.** A client learns no time from a shard that has had no leader for a second, so its first write afterwards takes one more round trip.
