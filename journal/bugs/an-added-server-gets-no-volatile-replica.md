# An added server got no volatile replica

**How it showed.** Beside a full volatile cache, `cluster add` ended with "s3 is active, with 0 replicas".

**Who found it.** An independent model's test.

**Cause.** The stewards counted a volatile shard as nothing where it was, but in full where it might go. So one of a tenth of the limit always made the newcomer seem the fuller server. The same count could deny it a refuge in a drain.

**Fix.** One function, `charge`, says what a replica counts against a limit, at both ends. The limits on traffic still take its real size.

**What was rejected.** Counting volatile bytes at both ends: every server beside a full volatile cache would be too full for any replica.

**Test.** `volatile_replicas_that_fill_their_servers_move_to_a_new_one_and_off_a_drained_one`.

**Cost.** A volatile shard that moves to a server with less free memory evicts down to that.
