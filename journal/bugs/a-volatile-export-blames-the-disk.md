# The export of a volatile cache blamed the disk

**How it showed.** `oncue shard export` said that sound disks were "empty, damaged or old", and advised exporting the other servers.

**Who found it.** A model that tested the operator's runbooks on real processes.

**Cause.** A volatile replica saves no keys, so what it leaves looks like a replica that has lost them.

**Fix.** The error and the manual now say so. The export still does not tell the two apart.

**Test.** `the_export_of_a_volatile_cache_says_that_it_is_not_on_disk`.

**Cost.** None at run time. The error for a durable replica that has lost its keys has that sentence too.
