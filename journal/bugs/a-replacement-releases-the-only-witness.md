# A waiting replacement released the only witness

It was never in a release.

**How it showed.** A recorder had been named for replacement while it was well. It then recorded a pair's writes, and lost power with that pair, which came back on old disks. The shard waited for the recorder. The moment that answered, a controller finished the replacement and took it out of the map, before the replicas had called it. The old disks served.

**Who found it.** [The search in a changing fleet](../handovers.md#the-search), in seeds 1133 and 2808. It was not tried on real processes.

**Cause.** A controller asked only whether the change would stop a shard that serves. This shard did not serve.

**Fix.** A replacement of a server that answers waits until every durable shard that has been founded has a leader.

**Test.** Those two seeds of `any_mix_in_a_changing_fleet_gives_up_no_witness_and_stops_no_sound_shard`.

**Cost.** One stopped shard holds up such a replacement, and the status names it. A drain does not wait.
