# New disks can repeat a volatile shard's epoch

**How it showed.** By reading the design, and then with every data folder put back to before the last renewal. That took the same number each time, until later renewals skipped numbers too.

**Cause.** If every server that knew a volatile shard's epoch loses its data folder, the shard picks one of about 2,700 numbers at random. From old folders it picks one of 64, in its first 200 renewals or so, and then the next. A client that knows a later number mends that with its next write.
One that knows the very same number has a position in another log, and is refused as a durable shard would refuse it. With a fourth server, a steward's record prevents this.

**Fix.** The shard could not tell that client from one that was handed a forged token, which must not empty it. Now a volatile shard tells each client its epoch's nonce, in the answer to a write or before its first answer to a read. Requests already had room for one.
A write that names the shard's number with another nonce makes it begin again. Tokens have no nonce, so they still change nothing.

**Cost.** A process's first read of a renewed shard takes a second call. A client that only reads [sends an empty write](a-volatile-shards-readers-stay-refused.md).

**Test.** `a_client_of_a_forgotten_epoch_with_the_same_number_is_served_again`, `a_client_that_has_read_or_written_is_served_after_an_old_folder_repeats_its_epoch`.
