# A map that is set back fits an old handover

It is fixed while any server that answers uses the later map, or if the old map lists the later recorders, unless the old map is then edited. The rest is open.

**How it showed.** The recorders change, and a pair saves writes that only a later recorder knows of. That one goes down. The pair comes back on old disks, with the map from before the change. A recorder that missed the change still has its [handover](../handovers.md), or the old map does not list the later recorder at all. So the old disks serve.

**Who found it.** The model that designed handovers, in its own search. It wrote that no server which answers has any sign of this, and that was a wrong guess.

**Cause.** A roll call compared maps by a digest of their shards. A server with later recorders, and the same shards, counted as agreeing.

**Fix.** Each answer to a roll call has two more facts.

| an answering server | then |
|---|---|
| uses a map with another panel, which has a higher version or has followed this panel there | No recovery election begins until this server has such a map. Its status names the other. |
| has ever seen this panel give way to another | No handover counts, so the shard waits for every server that is not released. |

The second is for a restored map that has overtaken the later ones, so that all servers follow it. Each keeps the last 64 panels that have ended, in its file of records.

The first rule went by the version alone at first. A model that wrote none of the code edited the old map once, on real processes, and read 40 old values of 40.

| option | why not |
|---|---|
| Make the stamp a counter. | A restored map counts on from where it was, and reaches the same numbers. |
| Void the handover beside any other panel. | One server that lags would make a large cluster wait for everybody. |
| Stop for good at a panel that has ended. | An operator who adds a recorder to a file and takes it out again would have an outage at the next power cut. |
| Count a map without a stamp as a later panel. | 0.2.0 drops the stamp, so a roll back and forward would void every handover. |

**Two gaps that have a fix left to try.** Another such model found both on real processes, and neither has a test yet.

- An edit that changes the old map's recorders draws a new stamp, which no server has seen end, at a version that is not lower. After `drain` or `add`, 40 of 40 keys had old values in 7 runs of 7, though a server with the later map answered. To try: a server is ahead if it has a recorder that the caller's map lacks, or another panel at the same version.
- Once the old map has been edited past the later one, each side's status says to take the other's map. Doing so at the server with the right map removes the only witness, and gave old values in 4 runs of 4. To try: a server is not ahead by its version if this one has seen its panel end.

**What no server can tell.** Take a recorder r that is added at noon, and two histories in which every server that answers has the map from before noon, and never had another.

1. r is never added. The power fails at noon.
2. The disks and maps are copied at noon. r is added, and the pair saves writes on its word. The power fails, the copies are put back, and r stays off. Any other server was down from noon.

All that answer have the same bytes in both, and must serve in the first. If some server has only seen the panel end, the shard waits for r only if the map lists it. That part is a trade-off and no proof: to stop there too would stop every shard of an operator who has undone an `add` by putting the old file back.

**Tests.** `no_recovery_begins_by_a_map_whose_recorders_have_changed_since` and `a_map_that_has_overtaken_later_recorders_waits_for_every_server`. The search in a changing fleet now sets the map back in both ways. Without the first rule 2 seeds of 600 fail, and without the second 1. `a_map_that_every_server_has_gone_back_to_passes_over_no_recorder_that_it_lacks` is expected to fail.

**Cost.** Two machines that reboot while etcd is down now wait for it, if the recorders changed while they were off. After a map has gone back, a power cut waits for every server until the recorders next change. So it does if the recorders changed, and were changed back under 0.2.0, which drops the stamp: a model that wrote none of the code saw one absent server of 21 stop 19 shards. To stamp such a map anew is untried. An answer to a roll call has up to 600 bytes more, and every server saves a small file at each change of recorders.
