# A rebooted server's copy of the map does not name etcd

**How it showed.** While etcd was down, an operator copied a rebooted server's `last.toml` over the command's file, as `can-stop` advises. Later `cluster repair` and `cluster drain` exited with 0, and changed only that file.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** The server left the `[etcd]` table out of that copy, to remind itself that etcd had not confirmed it.

**Fix.** The copy is always the whole map. An empty file beside it, `confirmed`, is the reminder.

**Test.** `a_kept_map_names_etcd_even_while_its_server_doubts_it`.

**Cost.** One more file in a data folder.
