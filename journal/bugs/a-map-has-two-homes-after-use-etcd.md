# Stewards went on editing a shared file after `use-etcd`

**How it showed.** A server was drained after `use-etcd` and before the restarts. The moves were recorded in the file alone, the drain never ended, and restarted servers waited for etcd.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** A process keeps the home that its map had when it started.

**Fix.** It edits no file that names etcd, and says to restart it.

**Test.** `a_file_is_not_edited_once_its_map_has_moved_to_etcd`.

**Cost.** After `use-etcd`, no move is begun or recorded until a steward has restarted.
