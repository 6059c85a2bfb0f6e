# A replica that was given a new disk needed no warrant

Found by a model that tested `1a9cabc2` on real processes.

## How it showed

Among four servers with the map in etcd, one was restarted with an empty folder, and caught up. Later it and a peer were cut off, and an operator trusted the third. The pair went on giving the old value, and acknowledged ten writes that were lost.

## Cause

An empty replica enters its shard's epoch by being made anew, and `start_over_in` copied back a list of what its host had set. The need for a [warrant](../warrants.md) was not on that list, and the host sets it again only when the map changes. Nor were two lesser facts: that the server is stopping, and that it is catching up.

The simulator set the need only on replicas that had already joined.

## Fix

All three are kept. The old replica is now taken apart field by field, so a new field does not compile until it is kept or dropped.

## Test

`a_pair_whose_disks_were_replaced_stops_like_any_other`.

## Cost

None beyond that of warrants.
