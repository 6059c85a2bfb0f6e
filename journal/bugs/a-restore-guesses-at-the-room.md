# A restore deleted every key on a guess at the room

**How it showed.** `oncue restore --replace` passed its check, emptied the cache, and could not fit the backup. That took the fullest server's being down for a moment, or a drain that had just begun, or two disks with no free inodes.

**Who found it.** An independent model's test, on real processes.

**Cause.** [The check](a-restore-empties-a-cache-on-full-disks.md) judged the servers that answered, by the replicas that they had then, and their disks by bytes alone.

**Fix.** No key is deleted unless every server of the cache answers, and no shard is moving or due to, by the map as it is once the file has been read. A server counts only the bytes that it has inodes for.

**Tests.** `no_keys_are_replaced_while_it_is_unknown_who_must_hold_the_new_ones`, `a_restore_that_the_disk_cannot_hold_deletes_nothing`, `a_restore_heeds_a_drain_that_began_after_it_first_read_the_map`.

**Cost.** A dead server must be started, replaced or drained first. [Nothing is reserved](a-restore-reserves-no-room.md), so a move or another writer that begins after the check can still take the room. A disk quota is not seen.
