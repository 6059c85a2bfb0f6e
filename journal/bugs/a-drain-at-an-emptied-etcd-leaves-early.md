# A drain that meets an emptied etcd leaves before the new hosts can take over

**Mended.** Now [an operator sets the shard count](../shard-count.md), and old hosts are stopped only afterwards, so none has to stay: `a_drain_at_an_emptied_etcd_holds_up_no_new_count`. The rest of this page is of `0d5881fc`, whose mechanism has gone with its tests.

**How it showed.** A new division was whole. etcd was killed, an old host was drained 0.2 s later, and etcd came back empty after 3 s. The host exited at once, and calls for its shard failed for about 20 s, in 5 runs of 5. If etcd kept its data, or the host was a spare, none failed.

**Who found it.** A model that tried to break [the wait for a silent etcd](a-drain-in-an-outage-goes-unheard.md), on real processes. Calls failed as long before that change.

**Cause.** A host [stays](a-reshard-waits-after-a-loss.md) only if etcd has the key `lost` and lists another whole division. Just after a loss it has neither. The host withdraws, its division is put back with `lost`, and the new hosts get no callers until that has gone.

**An attempt that cost too much.** A host in use does not watch for waiting ones, so an emptied etcd looks the same to it with a reshard and without. It can only wait to see who returns. In the attempt, a withdrawal that found its division missing, or `lost` there, kept looking for 5 s. The crate's tests passed. On real processes, with the fault above:

| case | without it | with it |
|---|---|---|
| a shard's last old host, in a reshard | calls fail for 20 s | none fails, in 3 runs of 3 |
| a spare, in a reshard | it exits after 3 s | after 23 s |
| a spare, with no reshard | it exits after 3 s | after 8 s |

It was left out, since it slows the drain of every service within 20 s of a loss, stateless ones too. By the code, such a drain would take 60 s if etcd died again in those 5 s.

**Test.** `a_drain_at_an_emptied_etcd_stays_for_new_hosts_that_have_yet_to_return` is expected to fail.
