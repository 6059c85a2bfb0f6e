# A read gives up with time left

**How it showed.** A `get` with a timeout of 20 s ended as `Busy` about 5 ms into an election. So did a page's read, and the second half of a linearizable one. A batch waited.

**Who found it.** A model that reviewed the client.

**Cause.** A read ended after eight calls that replicas had turned away, whatever its deadline.

**Fix.** From the eighth call on, each pause is a millisecond longer than the last. The read ends as `Busy` once the next pause would take over a third of the time that is left, so its last call has time for an answer.
Beginning again after eight calls, as a batch does, was not built. It sends eight times as many calls to a shard that has stopped, and its last can start just before the deadline.

**Test.** `a_read_that_has_the_time_waits_out_an_election`.

**Cost.** A read of a shard that has stopped is refused after most of its timeout, and not after 5 ms. It makes up to 11 calls with the default timeout, and about 200 in 20 s.
The simulator's pages still give up after eight.
