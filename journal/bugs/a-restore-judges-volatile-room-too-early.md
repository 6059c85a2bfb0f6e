# A restore judges a volatile cache's room too early

**This is open.** It is a refusal, and changes nothing.

**How it shows.** A backup has a durable and a volatile cache, and the durable one has grown since. `restore --replace` says that a server would evict keys, although all would fit. Going back after a failed restore can meet the same. Restoring the durable cache first, with `--cache`, works.

**Who found it.** A model that attacked [the keeping of replaced keys](a-failed-restore-loses-the-old-keys.md). It is older than that.

**Cause.** The check takes each volatile replica's present allowance, which the durable keys that are about to be deleted have shrunk.

**What is left to try.** The command could work out the allowances as a server does. That was not built.

**Test.** `the_durable_keys_that_a_restore_deletes_make_room_for_its_volatile_ones` is expected to fail.
