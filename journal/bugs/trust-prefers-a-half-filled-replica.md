# `trust` refused an intact replica for one that was half filled

**How it showed.** With one server away, a replica was trusted. Its disk was lost while it refilled the second, and the third came back. `trust` declined the third, which had 1,499 keys, and named the second, which had 68. Up to 1,478 of 1,500 saved keys were then only in `set-aside/`.

**Who found it.** A tester of the operator's tools, on real processes.

**Cause.** Any entry of a later epoch outranked every log of an earlier one, although it may be only the start of that very log.

**Fix.** The epoch of a replica whose disk is not whole does not count against a log that ends at a later term and index.

**Test.** `a_half_filled_replica_of_a_later_epoch_is_not_trusted_over_an_intact_one`.

**Cost.** If disks had been lost before the first choice too, the terms of the two epochs can overlap, and the earlier log may be preferred to one with a few later writes. That one is set aside, and kept.
