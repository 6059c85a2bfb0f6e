# `use-etcd` published edits that the servers refuse

**How it showed.** A server was put first in the list, which shifted the shards: 15 of 60 writes failed, and a restarted server exited. An edit of a copy from before `cluster upgrade` lowered the format, with the same exit. Another changed a class, and one undid a quota.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** Rosters were compared by their versions alone, and the rest not at all.

**Fix.** A founded shard keeps its class, and its members at one roster version. The format never falls. A quota differs only in a copy that knows of later moves or epochs, like a server's state.

**Test.** `an_edit_may_not_shift_shards_change_a_class_or_undo_a_format_or_a_quota`.

**Cost.** In etcd, only `oncue cache quota` changes a quota.
