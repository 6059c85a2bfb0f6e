# Two old disks

**Problem.** We had written that two old disks cannot be detected. That was too quick. Copy two disks, let the shard run, stop the third
replica, save more writes, and put the copies back. The third has the longest log and wins the reform, and the last writes are gone without a word.
Yet it had seen both others go further than their disks now do. One old disk beside an empty one lost writes in the same way.

**Options.** These were weighed by reasoning. Only the last was built.

| stop if | against |
|---|---|
| the third knows of later incarnations of both | Misses copies that were made since the last restart, which is most of them. |
| someone has heard of a commit beyond every log | Misses the case above: the third has every commit that it heard of. |
| only one log holds a committed entry | One old disk beside one that was merely behind looks the same, and we promise to survive that. |
| a client has seen a position beyond every log | Its word comes after the reform, and one broken client could stop a shard. Its reads get `Busy` until the log passes it. |
| **two logs end before what each was known to have flushed and committed** | Three more numbers in each envelope and each flush, and so disk format 4. |

The last includes the second, since a commit gives two replicas a mark at once. Only entries that are both flushed and committed count: a
crash may take the one kind from a sound log, and a new leader the other. So a mark never accuses a sound disk. The marks never cause a flush of their own.

**The price.** Two old disks beside a third that had everything used to mend themselves, and now wait for an operator. The third cannot know
that the others saved nothing while it was cut off, and two empty disks already stopped a shard for that reason.

[store.md](../docs/recovery.md#diverged-logs) says what still cannot be seen. The marks were later made to [stop proved replicas too](restart-rule.md#one-rule-for-evidence).
