# A cluster at its memory limit refuses its own backup

**This bug is open.**

**How it shows.** Servers with a limit of 16 MiB took 16.1 MiB of keys. `restore --replace` of their backup then said that they would need 17 MiB, and changed nothing.

**Who found it.** A model that tested the operator's runbooks on real processes.

**Cause.** A server refuses writes only once it is over its limit, so a full one holds a little more. A restore needs its keys to fit within the limit.

**Options.** None was built. Quotas have an allowance, but only because servers let restored keys pass a quota. They do not let them pass the memory limit, and how far a server overshoots depends on the order and timing of the writes. So with an allowance in the check alone, a restore could delete every key and then fail. The servers would have to grant a bounded one too.

**Test.** `a_server_at_its_memory_limit_takes_its_own_backup`, which is expected to fail.
