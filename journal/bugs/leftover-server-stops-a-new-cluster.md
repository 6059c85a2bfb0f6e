# A server that was left over from a wiped cluster stopped the new one for good

**How it showed.** A cluster was wiped and founded again from its first map. One former server then ran for three seconds. Every key stayed refused,
and `trust` asked for a later map, which did not exist.

**Who found it.** The review of `98c567c`.

**Cause.** The two clusters had one identity, so the leftover's later roster was taken for a fact.

**Fix.** A shard's first epoch draws a *founding*, which every later epoch keeps. Envelopes, the roll call, reports, requests and maps all carry it,
and nothing of another founding is believed. A server refuses a map of another founding than its data. A replica that was never part of a shard
forgets what it heard of another founding once its map names one. `found --force` keeps the founding, so that old disks are set aside and
clients go on. There the roster skips 65,536 versions, and so outranks whatever a leftover knows.

**Test.** `random_faults_beside_another_founding_break_no_promise`, `an_empty_replica_forgets_what_it_heard_*`,
`a_replica_takes_nothing_from_the_map_of_another_founding`, `a_folder_is_refused_with_the_map_of_another_founding_*` and
`a_server_of_another_cluster_name_or_founding_*`. For `--force`, `a_leftover_server_does_not_stop_a_cluster_that_was_begun_again_by_force`.

**Cost.** An epoch is up to five bytes longer, on disk and on the wire, and an envelope has up to six more besides. Not measured.
