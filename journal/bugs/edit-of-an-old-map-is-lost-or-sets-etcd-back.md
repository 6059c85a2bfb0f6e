# An edit of an old copy of the map is lost, or sets etcd back

**How it showed.** A cache was added by hand to the file that a `drain` had left, and `use-etcd` said that the map was in etcd. With a version below etcd's, the edit was erased.
With the same, the file and etcd differed for good, and commands believed the file. With a higher one, etcd got the rosters from before the drain, and the servers refused it. Likewise, a command that met an empty etcd filled it from its own old file, and its change was undone or never seen. No data was lost.

**Who found it.** Not recorded.

**Cause.** Copies were compared only by their versions, which an operator raises by hand.

**Fix.** A process that has not seen its map in etcd has only a file's word for it. Only `use-etcd` may then write, and only a map that has every cache, roster, open move and epoch of etcd's. It must have etcd's servers too, in their states, unless it knows of later moves or epochs. A copy that differs at the same version is not confirmed, and `status` says so.
`use-etcd` takes etcd's later map only if that loses no cache, server or address of the file. Each refusal says which copy to edit.

**Test.** `an_edit_of_an_old_copy_is_neither_lost_nor_sets_etcd_back`, `an_edit_may_not_drop_a_move_an_epoch_or_a_change_of_the_servers` and `no_change_is_built_on_a_file_while_etcd_has_lost_the_map`.

**Cost.** Commands that change the map fail until a steward or `use-etcd` has refilled etcd. `use-etcd` also refuses an unedited copy from before a server was removed, since it cannot tell. If stewards have asked for moves in an etcd that was set back, its key must be deleted before the true map goes in. So too if the two differ in a server's state, and in no shard.
