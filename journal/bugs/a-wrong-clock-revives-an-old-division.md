# A wrong clock can bring back an old number of shards

**Mended.** Now [an operator sets the shard count](../shard-count.md), with a generation in place of a date, and no clock is read: `a_date_from_a_clock_that_is_years_ahead_overrules_no_count_that_was_set`, `a_host_that_returns_too_late_to_an_emptied_etcd_takes_no_caller_back`. The rest of this page is of `0d5881fc`, whose mechanism has gone with its tests.

**How it showed.** Two hosts of 2 shards had clocks a day ahead. One died, etcd lost its keys, and a division of 4 passed its trial. The other old host then returned, and took callers to half a division for about 20 s. 2 runs of 2.

**Who found it.** A model that tested the names, and had not written them.

**Cause.** After a [trial](an-emptied-etcd-passes-for-a-new-one.md), the count of changes goes on from the date. The late host has the higher count, so it takes etcd for restored, and puts its own division back.

**This is still open.** These options were weighed, and none was built. The host could give way to a whole division while its own has a gap. But a restored backup looks the same, since it lists withdrawn hosts and not yet the live ones, so callers would go to dead hosts. The host cannot tell that its count lies in the future, since its own clock gave it, and etcd tells no date. An id for each trial would show that two counts cannot be compared, but not which is later.

[Two trials](a-trial-overrules-a-restored-division.md) are ordered by their dates too.

**Tests.** `a_late_host_whose_clock_was_ahead_takes_nobody_to_part_of_a_division` and `a_trial_whose_clock_was_behind_overrules_no_restored_one` are expected to fail.
