# A host that must stay leaves early if etcd restarts

**How it showed.** A drained host was [staying for the new ones](a-reshard-waits-after-a-loss.md) when etcd restarted. Calls for its shard failed for 12 to 14 s, or for 20 to 21 s if etcd came back empty, each in 3 runs of 3. It was never released.

**Who found it.** A model that tested the operator's tools, on real processes.

**Cause.** A restart gives the key `lost` another 20 s, and the stay was limited to 22 s. At an emptied etcd the host took the missing key for one that had run out, a moment before it was put back.

**Fix.** The limit is 60 s, which allows for two leases and an outage between them. A host that finds `lost` gone lists the keys, and stays if its division has yet to be put back, since `lost` returns with that. The rules that choose the division are unchanged. Both runs now fail no call.

**Test.** `a_host_that_stays_does_so_through_a_restart_of_etcd`, `a_host_that_stays_does_so_through_a_second_loss`.

**Cost.** If etcd dies during a stay, the host serves for 60 s, where it did for 22. Faults that keep `lost` for longer than that still outlast the stay, since a drain must end. Each stay lists the keys once more, and four times a second for the 3 s that it can take to put the division back.
