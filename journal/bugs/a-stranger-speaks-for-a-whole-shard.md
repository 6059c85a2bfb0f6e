# One server's "no such shard" ends a call that the other replicas could answer

**How it showed.** A server of the store stopped, and one of another cluster with the same secret took its address. Reads that went there failed with "the server holds no such shard".
So did writes and linearizable reads that began there, and those also failed if any other host had the address.

**Who found it.** The author, while checking the store for [the same bug in the transport](declines-use-up-a-calls-attempts.md).

**Cause.** The server gave that answer as its own error, which is final. Writes and barriers ask one replica at a time, so the transport cannot pass over an unknown method for them.

**Fix.** The server answers with `Failure::NotHere`, which travels as an unknown method does. A writer or a barrier goes on to the next replica, and gives the error only once all have said so.

**Test.** `a_stranger_at_a_replicas_address_fails_no_call`.

**Cost.** `Failure` has a new variant, and that error's kind is `UnknownMethod` where it was `Service`. A client with a wrong map asks every replica before it is told so, and is `Busy` or times out while one of them is down.
