# A slow backup failed although its shard could always be read

**How it showed.** Two servers restarted a minute apart while one shard was being read, and the backup gave up at the second.

**Who found it.** An independent model's test.

**Cause.** The minute of patience ran from the first failure, whatever was read after it.

**Fix.** It begins again once keys have come, up to 30 times for each shard.

**What was rejected.** Doing so without a bound. A scan that breaks off stays in the file, so a server that kept crashing would fill the disk.

**Test.** `only_a_minute_without_keys_or_endless_restarts_end_a_backup`.

**Cost.** A backup that cannot end fails later.
