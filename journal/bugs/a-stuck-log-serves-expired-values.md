# A shard that can save nothing goes on serving expired values

**How it showed.** One follower was dead, and the other's disk hung. A value with five seconds to live was read for all of the 25 s that were watched.

**Who found it.** A tester of the core, on real processes.

**Cause.** A value goes when an entry moves log time past it, and no entry could commit. Reads go on in that state, since heartbeats need no disk.

**Fix.** A view knows when it was made. If a key would have gone 100 ms ago had the log moved on, its read goes to another replica, and ends as `Busy`. It is no miss, since only the log decides that, and the value is back for the rest of its time when the disk is.
Other keys are read as before.

**Test.** `a_view_that_no_tick_replaces_answers_only_for_keys_that_are_not_overdue`, `a_value_is_not_read_past_its_time_while_no_disk_takes_the_tick`.

**Cost.** In a shard that has values which expire, each read looks at the clock once more, and looks its key up twice if the view is over 100 ms old. A batch that has an overdue key is refused with it.
