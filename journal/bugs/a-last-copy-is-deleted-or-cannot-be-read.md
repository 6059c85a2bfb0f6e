# A last copy is deleted, or cannot be read

**How it showed.** What a replica had set aside was deleted after a week, whether or not the shard still had those writes. `shard export` refused `damaged/` and a stopped server's folder.

**Who found it.** The review of `98c567c`.

**Cause.** Age stood in for knowledge. And export opened a log with its library, which changes it, stops at the first damage, and needs all its files.

**Fix.** Nothing is deleted by age, and `ServerConfig::set_aside_time` is gone. A copy goes once each of the shard's replicas answers a read that has seen its last entry, in the same epoch.
That names the log's history and not only its length, so a fork stays. `oncue shard discard --force` deletes any copy.
Export has a reader of its own, which changes nothing, and finds the next sound batch or chunk after a bad one. It applies entries across gaps, so it names the gaps and fails.

**Test.** `what_is_set_aside_is_deleted_only_once_every_replica_shows_that_it_has_it_all`, `a_second_shards_copy_outlives_every_scrub`,
`a_stopped_servers_folder_and_its_damaged_files_can_be_exported`, and `rot_in_the_open_log_file_destroys_no_sound_write_after_it`, which exports and discards each copy.

**Cost.** Copies take disk for longer. Export holds all that it reads in memory. Neither was measured.
