# A host that must stay leaves if etcd pauses

**How it showed.** A drained host was [staying for the new ones](a-reshard-waits-after-a-loss.md) when etcd paused for 2.5 s. It exited, and calls failed for 36 to 40 s, in 3 runs of 3. It was never released.

**Who found it.** A model that tried to break that fix, on real processes.

**Cause.** A withdrawal was waited for only until etcd had been silent for a second. The host then left without a word, so callers waited out its lease and then its time to return. A failed look at the key `lost` ended the stay too.

**Fix.** Once a host stays, only an answer of etcd or the limit ends that. It was 22 s, and is [now 60](a-staying-host-leaves-if-etcd-restarts.md).

**Test.** `a_host_that_stays_does_so_through_a_pause_of_etcd`.

**Cost.** If etcd dies during the stay, the host serves up to that limit, and still leaves without a word.
