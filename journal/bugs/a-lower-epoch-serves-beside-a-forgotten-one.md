# A volatile shard's lower epoch could serve beside a forgotten one

Found by a model that traced seed 114837 of the combined simulation. It has not been shown on real processes.

## How it showed

Ranks 1 and 2 served in epoch 5056, of which rank 0 never heard. All three crashed, and rank 1 lost its disk. It then began epoch 3645 with rank 0, while rank 2 was out of reach. The simulator said that two epochs served.

There they did not, since no process of 5056 was left. But rank 2 need not crash. If rank 0 already stands in the lower epoch, and rank 1 is back within a second, rank 2 still answers reads. A client of the new pair takes its keys for later ones, and so can read a value that it has just replaced or deleted.

## Cause

A renewal [did not wait for the old epoch's readers](../volatile-caches.md), since a client of the new epoch is refused by the old one. That holds only if the new number is the higher, and one lost disk is enough to undo that.

## Fix

In its first second, a process helps to begin no epoch but a shard's first. Any majority has a member of the last epoch's majority, and by then no replica answers on the word of that member's last life.

The simulator's rule took the order of the numbers for the order in time. No pair can keep to that: to ranks 0 and 1, the seed's history is the same as one in which 5056 never was. Now an epoch is over once any other has begun to commit after it, whatever its number. A lower number may follow a higher only if a disk has lost its flushed word of that. Clients of the higher one are refused until the shard begins again, as before.

## Test

`a_lower_epoch_serves_only_once_a_forgotten_one_answers_no_read`.

## Cost

A renewal waits 1.5 s anyway. It takes longer only if a voter restarts during that wait, and so does a `trust` just after a start.
