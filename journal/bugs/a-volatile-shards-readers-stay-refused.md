# A volatile shard's readers stay refused

**How it showed.** After a volatile shard's folders were lost, a client that knew a later epoch had every read refused until some such client wrote.

**Who found it.** It was a stated limit, which an audit counted as a broken promise.

**Cause.** The shard [begins again](new-disks-repeat-a-volatile-epoch.md) when a write names an epoch that it has forgotten. A read may not make it do so, or the right to read would be enough to empty it.

**Fix.** When a read of a volatile shard has been sent elsewhere eight times, its client sends a write that is empty and has expired. It does so at most once a second for each shard.
Linearizable reads, and so `oncue get`, were left out at first, which we found by the control of another test. They do the same from their third attempt.

**Test.** `a_client_that_only_reads_is_served_by_a_shard_that_has_forgotten_its_epoch`, `linearizable_reads_are_served_by_a_shard_that_has_forgotten_their_epoch`.

**Cost.** That call, also during ordinary outages. It is denied to a client with no right to write, which still waits for one that has it.
