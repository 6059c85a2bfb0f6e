# New disks can repeat a volatile shard's epoch

**How it showed.** By reading the design, and then with every data folder put back to before the last renewal. That took the same number each time, until later renewals skipped numbers too.

**Cause.** If every server that knew a volatile shard's epoch loses its data folder, the shard picks one of about 2,700 numbers at random. From old folders it picks one of 64, in its first 200 renewals or so, and then the next. A client that knows a later number mends that with its next write.
One that knows the very same number has a position in another log, and is refused as a durable shard would refuse it. With a fourth server, a steward's record prevents this.

**Fix.** It is open. The shard cannot tell that client from one that was handed a forged token, which must not empty it. If answers told a client its epoch's nonce, a write could prove the difference.

**Test.** `a_client_of_a_forgotten_epoch_with_the_same_number_is_served_again`.
