# A cluster at its memory limit refused its own backup

**How it showed.** Servers with a limit of 16 MiB took 16.1 MiB of keys. `restore --replace` of their backup then said that they would need 17 MiB, and changed nothing.

**Who found it.** A model that tested the operator's runbooks on real processes.

**Cause.** A server refuses writes only once it is over its limit, so a full one holds a little more. A restore needed its keys to fit within the limit.

**Fix.** Once one of its servers is full, a shard takes 8 MiB more of restored keys. The check asks each server for that amount, by the method `restore-excess`, and allows the least, or an eighth of a small limit. So the restore fits even if all that is left belongs to one shard. A leader also stops once its own server has overdrawn its headroom, which bounds many shards together.

**Options that were turned down.** With an allowance in the check alone, a restore could delete every key and then fail. For that reason there is none beside a server of an earlier release. An allowance for each server would need a new field between replicas, since a leader hears only whether a peer is full.

**Tests.** `a_server_at_its_memory_limit_takes_its_own_backup`, `a_restore_passes_the_memory_limit_only_by_its_allowance`.

**Cost.** A restore can leave a server over its limit, as its backup's was. A backup that is further over is still refused, and nothing is changed.
