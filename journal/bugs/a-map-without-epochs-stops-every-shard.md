# Servers take a map that has lost its epochs

**How it showed.** An operator edited the copy of the map from before `found`, and raised its version. Every shard stopped at once, and each server overwrote its `last.toml`, so no map showed that the cluster was not new.

**Who found it.** A model that wrote none of the code, on real processes of `78e0a44b`.

**Cause.** A server compared a new map's version, format and rosters with the last one's, but no epoch.

**Fix.** A server refuses a later map in which a founded shard has no epoch, both while it runs and as it starts. An epoch that is merely lower is still taken, as after etcd is restored: the replicas know better, and to refuse that would cut the server off from every later map.

**Test.** `a_server_refuses_a_later_map_that_has_lost_its_founding`.

**Cost.** None.
