# A trial overruled a restored division

**How it showed.** A host with one shard of 4 met an emptied etcd. That was then restored, with a whole division of 2 whose key had `changes = 0`. Callers used one shard of 4 for about 25 s. 4 runs of 4.

**Who found it.** A model that tested the names, and had not written them.

**Cause.** Since [trials](an-emptied-etcd-passes-for-a-new-one.md) were added, any remembered division overruled a key on trial, even one that was itself on trial and had never been whole.

**Fix.** A host that has never seen its trial whole gives way to a whole division. It writes nothing, so a host that has seen more can still overrule the key. Hosts keep looking until they have seen their trial whole, or a service's first host would never know.

**Options that were turned down.** To give way to any whole division brings the earlier bug back. To give way to one with a gap would let a newcomer take the callers of a service that is still starting.

**A second fix.** That left two trials, where the remembered one was whole or the restored one had a gap. Its host hears just what an old host hears at an emptied etcd. But a restored trial began before the remembered one, and a newcomer's after it. So the key now has the date on which its trial began, and the earlier stands. A key without one is from the release before, and counts as earlier. This [depends on the hosts' clocks](a-wrong-clock-revives-an-old-division.md).

**A third fix.** Another model showed that a newcomer which writes no date, with one shard of 4, then took the callers of a whole division on trial. A key without a date now counts as earlier only if its division is whole, or the other never was. If both are whole, a host hears the same from a newcomer as from a restore, so [that is left](an-undated-division-beats-a-trial.md).

**Tests.** `a_trial_without_a_date_takes_nobody_from_a_whole_division_to_part_of_one`, `a_trial_that_was_never_whole_overrules_no_restored_division`, `of_two_trials_the_earlier_stands`.

**Cost.** Until a new service is whole, its hosts list its keys at the pace of waiting hosts. Not measured. Callers of the later trial are declined until the earlier has passed or been given up, which takes about 20 s. A whole division of the release before, at an emptied etcd, overrules a division that is still on trial.
