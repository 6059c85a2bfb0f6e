# A shard that can save nothing goes on serving expired values

**How it showed.** One follower was dead, and the other's disk hung. A value with five seconds to live was read for all of the 25 s that were watched.

**Who found it.** A tester of the core, on real processes.

**Cause.** A value goes when an entry moves log time past it, and no entry could commit. Reads go on in that state, since heartbeats need no disk.

**Fix.** A view knows by when its log time was reached. If a key would have gone 100 ms ago had the log moved on, its read goes to another replica, and fails. It is no miss, since only the log decides that.
Other keys are read as before: a batch leaves an overdue key out, and it is asked for alone.

A second tester broke the first fix in two ways. An overdue key failed its whole batch. And with flushes of 1.5 s, each commit forgave all lateness, while log time lost two seconds in three.
So one leader's log time now keeps up with its clock whenever something is waiting to expire, and a replica carries the lateness from one entry to the next, less a thousandth for drift.
It was a sixteenth at first, and a tester found values 3 s late after a minute of such flushes. With a thousandth, each further minute of them could add 60 ms.
A third tester found that writes to such slow disks were then all refused as expired, since the refusal gave the applied time. It now gives a recent one.
That tester also found [that a new leader forgave a stall](a-new-leader-forgives-a-stall.md). Since that fix a replica takes the lateness from its leader's messages, and carries none.

**Test.** `a_view_that_no_tick_replaces_answers_only_for_keys_that_are_not_overdue`, `a_value_is_not_read_past_its_time_while_no_disk_takes_the_tick`, `disks_that_take_seconds_do_not_have_a_value_read_past_its_time`, `a_follower_whose_clock_is_fast_reads_a_value_until_its_time`, `a_write_that_goes_by_the_time_in_a_refusal_is_not_refused_as_expired_after_a_stall`.

**Cost.** In a shard that has values which expire, each read looks at the clock once more, and looks its key up twice if the view is over 100 ms old. Once a shard can save again under the same leader, its values expire by the time that has really passed.
While lateness was carried, a follower whose clock was over 0.1% fast took the excess for lateness, more and more of it under one leader, and sent reads of keys that would soon expire elsewhere. Now only what it gains between two entries counts.

In one of the tester's runs with flushes of 1.5 s, all three replicas stayed "not ready" for 55 s. That ends with the fault. Eight more runs had 80 s of such flushes, six of them with a pause or a kill too.
In seven none was ready at the end, and reads failed. All were ready, and saved a write, within 1.4 s of the disks being quick again. So nothing was changed.
