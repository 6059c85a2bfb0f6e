# A restore judges a volatile cache's room too early

**How it shows.** A backup has a durable and a volatile cache, and the durable one has grown since. `restore --replace` says that a server would evict keys, although all would fit. Going back after a failed restore can meet the same. Restoring the durable cache first, with `--cache`, works.

**Who found it.** A model that attacked [the keeping of replaced keys](a-failed-restore-loses-the-old-keys.md). It is older than that.

**Cause.** The check takes each volatile replica's present allowance, which the durable keys that are about to be deleted have shrunk.

**Fix.** The command works out the allowances with the server's own function, from the durable keys that will be there afterwards. A server shares its memory out every 50 ms, so after the flush the restore waits until the allowances have grown, for up to 10 s.

**Test.** `the_durable_keys_that_a_restore_deletes_make_room_for_its_volatile_ones`, which now also carries the restore out.

**Cost.** One more survey for a restore into a volatile cache. The check no longer counts logs and incoming snapshots, which soon go. If they stay, the count of the restored keys fails the restore, and the old keys are kept.
