# A map that is set back fits an old handover

**How it showed.** The recorders change, and a pair saves writes that only a later recorder knows of. That one goes down. The pair comes back on old disks, with the map from before the change. A recorder that missed the change still has its [handover](../handovers.md), or the old map does not list the later recorder at all. So the old disks serve.

**Who found it.** The model that designed handovers, in its own search. It wrote that no server which answers has any sign of this, and that was a wrong guess.

**Cause.** A roll call compared maps by a digest of their shards. A server with later recorders, and the same shards, counted as agreeing.

**Fix.** Each answer to a roll call has two more facts.

| an answering server | then |
|---|---|
| uses a later map, with another panel | No recovery election begins until this server has such a map. Its status names the other. |
| has ever seen this panel give way to another | No handover counts, so the shard waits for every server that is not released. |

The second is for a restored map that has overtaken the later ones, so that all servers follow it. Each keeps the last 64 panels that have ended, in its file of records.

| option | why not |
|---|---|
| Make the stamp a counter. | A restored map counts on from where it was, and reaches the same numbers. |
| Void the handover beside any other panel. | One server that lags would make a large cluster wait for everybody. |
| Stop for good at a panel that has ended. | An operator who adds a recorder to a file and takes it out again would have an outage at the next power cut. |
| Count a map without a stamp as a later panel. | 0.2.0 drops the stamp, so a roll back and forward would void every handover. |

**What no server can tell.** Take a recorder r that is added at noon, and two histories in which every server that answers has the map from before noon, and never had another.

1. r is never added. The power fails at noon.
2. The disks and maps are copied at noon. r is added, and the pair saves writes on its word. The power fails, the copies are put back, and r stays off. Any other server was down from noon.

All that answer have the same bytes in both, and must serve in the first. If some server has only seen the panel end, the shard waits for r only if the map lists it. A map that lacks r says the same as an operator who has removed it.

**Tests.** `no_recovery_begins_by_a_map_whose_recorders_have_changed_since` and `a_map_that_has_overtaken_later_recorders_waits_for_every_server`. The search in a changing fleet now sets the map back in both ways. Without the first rule 2 seeds of 600 fail, and without the second 1. Neither case was run on real processes.

**Cost.** Two machines that reboot while etcd is down now wait for it, if the recorders changed while they were off. After a map has gone back, a power cut waits for every server until the recorders next change. An answer to a roll call has up to 600 bytes more, and every server saves a small file at each change of recorders.
