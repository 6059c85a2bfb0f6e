# An export prints another cache's keys

**How it showed.** `oncue shard export --cache default` of a copy in `set-aside/` printed the keys of the cache `b`, and exited with 0. Sent to a gateway, they would overwrite those of `default`.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** Such a copy did not say which cache it was of, nor does a snapshot, and an unknown cache counted as a match.

**Fix.** A copy that is set aside takes its folder's list of replicas with it. Any other is named by a `last.toml` in a folder around it. A shard that is still nameless matches no `--cache`, and the command fails and says where to put the map.

**Test.** `a_copy_that_is_set_aside_is_not_exported_as_another_caches_wherever_it_lies`, `a_lone_snapshot_is_exported_as_a_caches_only_if_a_map_says_so`.

**Cost.** One more flush for each copy.
