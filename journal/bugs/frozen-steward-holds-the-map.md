# A steward that froze held the map's lock for ever

**How it showed.** One steward froze while it changed a shared file. No other steward could then repair anything, and the operator's commands hung.
The lock's file was also opened through links and truncated, and any user who could read it could hold it.

**Who found it.** The review of `98c567c`.

**Cause.** Writers waited for a `flock` without limit, and such a lock cannot be taken from its holder.

**Fix.** There is no lock. A writer makes a draft under a new name, deletes all other drafts, reads the map, and renames its draft over it. A writer
that was passed finds its draft gone, and starts again. A draft is left alone for a second first, and a writer gives up with an error after a minute.

**Test.** `a_frozen_writer_holds_nobody_up_and_undoes_nothing_when_it_wakes`, `rival_writers_lose_no_change` and
`an_edit_writes_through_no_link_beside_the_map`.

**Cost.** The first change after a writer has frozen or crashed waits a second. A writer must be able to list the map's folder. On a network file
system that listing must be current, which was not tested.
