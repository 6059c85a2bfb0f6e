# A volatile shard's move never ended, and no command helped

**How it showed.** In a move, one server that stayed died for good, and the other restarted. The shard saved nothing, its status promised a new beginning within seconds, and `trust` declined.

**Who found it.** A model that tested `0be6ce6b` on real processes.

**Cause.** [A leaver does not help](a-volatile-shard-splits-in-a-move.md) a shard to begin again, only a leader ends a move, and `trust` refused every volatile shard.

**Fix.** `trust` now cancels the move of a volatile shard that has a silent member and no ready replica, and the shard begins again with nothing. The status names the two servers that it waits for, and that command.

**What was not chosen.** A steward could cancel the move by itself. But the silent server may have committed it, and could then go on with a newcomer that has not read the new map. That would be two leaders again, with no operator's word that the server is gone.

**Test.** `a_volatile_shard_is_trusted_only_to_cancel_a_move_that_lacks_a_server`.

**Cost.** Such a shard needs an operator, unless the server comes back.
