# Commands leave an old map in their file

**How it showed.** After a drain had ended, etcd went down. `oncue cluster can-stop` then never passed, and said only that its map lacked a server.

**Who found it.** Not recorded.

**Cause.** A command kept a copy of the map when it changed it, and not when it read a later one. So its file had the drain, and none of the moves.

**Fix.** Whatever asks etcd for the map keeps it in its file. A file can still be old, as after a repair that nobody watched, so the refusal says where the latest copy is.

**Test.** `a_command_that_reads_etcd_leaves_the_latest_map_in_its_file`.

**Cost.** `status`, `can-stop` and `found` write their file if it is behind and they may.
