# A restore without `--replace` overwrote a key that was just saved

**How it showed.** An empty cache was given a key, and a restore that began after `STORED` replaced it.

**Who found it.** An independent model's test.

**Cause.** It believed a count that is renewed every 50 ms.

**Fix.** It scans each shard after a linearizable read, as a backup does.

**What was rejected.** Waiting for the count, since nothing bounds its age on a stalled server.

**Test.** `a_restore_notices_a_key_that_was_just_saved`.

**Cost.** A read and a scan for each shard. Stale values and leases are still noticed only by the count.
