# One large request stops a shard

**How it showed.** One request with three valid values of 1 MiB went into the leader's log. The shard never saved another write, even after restarts, and said that it was well.

**Who found it.** The review of `98c567c`.

**Cause.** Each write was bounded, and their number, but not their sum. No link carries an entry of over 2 MiB.

**Fix.** A request whose values have more than 1 MiB together is invalid. One that is larger than a client ever sends in one call is refused before it is decoded.

**Test.** `writes_that_no_replica_could_apply_never_reach_the_log`.

**Cost.** None: a `Session` never makes such a request.
